# `load` passes over rows that were given up while the nodes ran

- **Found by** the test of the fix in [`load` after a restore](r8-load-passes-over-rows-that-a-restore-has-lost.md).
- **It shows** with a growing file and `--same-file`, after the first load's lost pack was given up by a delete of its version. The table has 100 of the file's 200 rows, and `load` exits with 0. It does say that it has passed over them.
- **Cause.** `load` asks for the earlier loads' writes only if the table's generation shows a restore, and `OPTIONS` says `lost` only then. That delete changes no generation.
- **Not fixed.** Asking on every load costs a request for each earlier piece, for ever more. The table's root would have to count its given-up writes, which is a change of format. Neither was built.
- **Test.** `load-passes-over-rows-that-were-given-up-while-the-nodes-ran`, which is expected to fail.
