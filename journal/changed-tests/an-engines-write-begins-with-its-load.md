# The mixed history took a commit that followed a rename for a write in the wrong table

**How it showed.** `mixed-history-classic-turns` and `mixed-history-pack-stores` each broke P50 once, with `landed-in-the-wrong-table`.
In both, an engine had loaded `south`, the table was renamed, and the commit then landed in the table that had been loaded.

**Why the test was wrong.** P50 says that a write never lands in a table that lost the name before the write began. The judge took an engine's write to begin with its commit.
It begins with the load, and the commit names its table by the UUID. An insert must not conflict, so [such a commit now lands](../r6-commit-after-a-rename.md).

**The new check.** For an engine alone, the name may have gone between load and commit. The write must then be in the very table that was loaded, that table must have had the name during the load or later, it must not be dropped,
and no other table may have had the name all the time from the commit's sending to its landing. All other writes are judged as before. Both kept records pass, and no workload, seed or limit changed.

Checked: a second reader found it looser only for engines, and as strict as P50. A commit that lands in a table which it did not load, or which had lost the name before the load, still fails.
It can't tell whether another table had the name at the very moment of the landing, if that table got it after the commit was sent.
