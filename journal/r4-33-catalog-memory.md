# An admin of one table exhausted the catalog's memory

**How it showed.** 5,554 renames of one column of a wide table took the catalog past 5,000 MiB, and it passed that again when it was restarted.

**The cause.** Each change of columns stores them all. etcd keeps 50,000 to 100,000 entries of its log whatever their size, and its quota does not count them.

**The fix.** Such a change is preceded by one empty entry for each 4 KiB of the table's definition, so the entries' mean size stays small. Pacing by a clock
would only have put the end off, since an idle cluster's log hardly moves, and etcd's counts cannot be changed while it runs. Under the same renames the catalog now
peaks at about 1.1 GiB. A change to a table of over about 100 columns costs one more round to the catalog, of up to 64 small requests at once.

**The tests.** `TestALargeChangeComesWithEntriesInProportion`, and the case `one-table-admin-exhausts-catalog-memory`.
