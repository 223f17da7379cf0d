# An earlier version is whole or refused

A read of `version=V` now gets 410 once erasure has taken one of the rows that it asks for, and `partial=true` gives what is left.

**The problem.** A version of 1,000 rows answered 200 with 400, once a later delete of 600 had been erased. Nothing in the answer said so. Retention did the same from the next checkpoint on.

**The options.** Only the last was built.

| option | verdict |
| --- | --- |
| Refuse every version below `Removed.Erased`, as resumed reads did | It needs no I/O. But under retention it would refuse `after=A&version=V` for rows that are all there, because older ones have gone. |
| Keep the ids of erased rows, each with its version | It is exact, but grows for ever and needs a new stored form. |
| Count | A version's record has its number of rows. If the files, less the removed rows, have as many below its last id, it is whole. |

Counting costs one block of the history and the ids of at most one file, and only for a version that is older than the last erasure.
If the count is short and the read has `after` or `from_row`, the node finds the erased ids in that range, and excuses those that a record up to V names.

**What stays inexact.** The record of a removal with over 8 KiB of ids does not name them. So a range is refused if such a removal took rows of it before V, and V has also lost rows outside the range.
A `where` never excuses anything, since the values are gone. Both err towards 410.

**Followers.** A manifest keeps expired rows among the deleted ones now, and a new follower must be refused for the first kind only. The old guess, by the rule's `NextRow`, would have refused it for any delete in a table with a rule.
It now reads the history to tell them apart. A follower that resumes gets expired rows until they are erased, as it does deleted ones.

**The test.** `TestRemovedRowsGoAndNoOthers` tries twelve ranges at each of its reads, and demands a refusal exactly where its model has lost a row.
