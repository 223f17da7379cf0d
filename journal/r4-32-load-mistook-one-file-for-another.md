# `load` doubled a corrected file, and skipped a look-alike

**How it showed.** A CSV library dropped the first row's quotes while a bad row was corrected, and 110,413 rows landed twice. A second day's `counts.csv` with the same contents added nothing.

**The cause.** The cluster knows an input only by its name and first row.

**The fix.** The writes keep their names, so what an earlier release loaded is still known. [Notes on this machine](../internal/cli/load/lookalike.go) say where each file was, how far it got, and have hashes of some rows.
`load` stops where they contradict the cluster. `OPTIONS …/rows` gives the `id` that they are filed under.
The cluster could keep them only as writes of their own, which would add versions without rows, and a token that may only append could not read them back.
The cost: two small files for each file loaded. A file that is overwritten with some of the same rows needs `--as`. Without the notes, as on another machine, both mistakes remain.

**The tests.** `testLoadOfAFileWithAnotherFirstRow`, `testLoadOfFilesThatLookAlike`, and the cases `load-doubles-a-file-whose-first-row-was-corrected` and `load-skips-another-file-of-the-same-name`.

**The attack.** The tests fail with 08d015a. Three loads of one file at once, killed eight times, landed each of 30,000 rows once and were never refused at the end.
The cases `load-without-its-notes-mistakes-files` and `load-doubles-a-file-whose-rows-were-all-respelt` showed what was left, and the notes have since [moved into the cluster](r4-32-load-depended-on-its-machine.md).
