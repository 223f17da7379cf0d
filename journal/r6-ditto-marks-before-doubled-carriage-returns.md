# `load` joined rows at ditto marks if lines ended with CR CR LF

**Found by** the independent test of [the fix for carriage returns](r6-ditto-marks-between-carriage-returns.md), which had brought it in. `load` exited with 0, and 3 of 4 rows had landed.

**The cause.** The check took CR CR LF for two line ends, and the empty line between them ended it.

**The fix.** Any carriage returns before a line feed belong to that line end.

**The tests** are `load-joins-rows-at-ditto-marks-before-doubled-carriage-returns` and a row of `TestTextAsPeopleSaveIt`.
