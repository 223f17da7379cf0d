# Keyed updates, without a gap

`errands-of-keyed-updates` [goes on after a 410](the-reader-of-keyed-updates-outlasts-a-fault.md), and does not judge the gap. Its first form was wrong, since its faults outlast what erasure promises to keep.

`errands-of-keyed-updates-without-a-gap` has the same writers, statements, faults and seed, and a deadline of an hour for erasure. Any 410 is a bug there, and every update that DuckDB reports must have been judged. It held.
The older case is unchanged, since only its statements meet erasure. Their errand is in `parts/_counted_keys.py`.

A second reading found the errand moved without a change, and any 410 a failure in the new case.
