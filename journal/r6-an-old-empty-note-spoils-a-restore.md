# An old empty note of an erasure makes all tables refuse new producers

**Found by** the independent test of [the fix for damaged notes](r6-a-table-made-during-a-backup-lost-its-names.md), which brought it in. `08d015a` had erased a table, and 4,200 renames followed.
After a restore from a snapshot of the catalog's disk, every table answered 409 to a new producer without a generation.

**The cause.** `predatesNote` takes every note for younger than an old disk, and the table's names had been forgotten. On a fresh copy of the store, every note is young too.

**It is open.** No fix was tried. The marker at an old disk's position could date it.
We kept the first fix, since its bug doubled writes and skipped rows without a word, and this one is a refusal with a remedy.

**The test** is `an-old-empty-note-spoils-a-restore-from-a-catalogs-snapshot`, which is expected to fail.
