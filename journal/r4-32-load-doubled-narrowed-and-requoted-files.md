# `load` doubled a file that had lost a column, and an earlier release's with other quotes

| how it showed | the cause | the fix, and its tests |
| --- | --- | --- |
| A file was saved without one of its columns, and landed twice. | Every row's hash had changed. | A note has short hashes of the file's column names, and `load` stops if one is gone (`load/fields.go`). `testLoadOfAFileThatHasLostAColumn`, `TestWhichColumnsCountAsLost`. |
| A file that 08d015a had loaded was saved without its quotes, and landed twice. | It has no notes, and its name is a hash of the first row's bytes. | `load` asks whether the row has landed in any of the three usual ways to quote it (`load/unnoted.go`). The case `load-doubles-a-requoted-file-of-the-last-release`. |

**The cost.** A job that exports to one path needs `--as` once when it drops a column. A new CSV input costs up to three more round trips.
In JSON any field may be left out, so one counts as lost only if each of 32 or more rows of the first batch had it. Once in 65,536 times for each column that is left, a hash hides the loss.

[What stays open](r4-32-attack-on-the-notes.md) is a file whose every row was corrected, and an earlier release's other spellings and inferred types.

**The attack** found that a new JSON file was refused if a field was null or empty in all its first rows. Such a field now counts as there, as an empty column of CSV does.
So a file that is saved with one field emptied in every row is one whose every row was corrected.
