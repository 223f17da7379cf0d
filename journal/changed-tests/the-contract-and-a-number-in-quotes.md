# The contract and a number in quotes

The independent check's contract demanded a 400 for `"7"` in an `int` or `long` column. That spelling is now taken on purpose, as the case `long-in-quotes-is-refused` demands.
CI does not play the scenarios with the contract, so they failed only in [the last checks](../r5-final-checks.md).

The contract now demands that `"7"` is read back as 7, also under each comparison, and that `"007"`, `"1.000"` and `"2147483648"` are refused. No fault, limit or load has changed.

`FuzzFromNDJSON` failed for the same reason, since it compared `"0"` with 0. It now reads a `long` in quotes as JSON's number, and passes over a byte order mark, which is new too.

Checked by someone who did not write the change: as strict.
