# A lost run of the dedup index stayed lost if no write needed it

**How it showed.** `verify` went on calling a table damaged, although the docs say that its index is rebuilt with no operator.

**The cause.** Only a lookup or a compaction noticed a lost run. Nothing looks up the names of checkpoints, which are all that the runs of keys hold in a table with numbered writes.

**The fix and its cost.** Garbage collection lists every table's objects anyway, and now reads a bucket of each run that the listing lacks, which has it rebuilt. A repair does the same with all of its table's runs,
at one GET each. A run whose object is there but has rotted is still found only when something reads it.

**The tests.** The cases `lost-run-that-no-write-needs-is-never-rebuilt` and `lost-run-is-not-rebuilt-without-a-repeat`.
