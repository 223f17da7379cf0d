# After a restore that lost nothing, an undrop renumbered every offset

**Who found it.** The second independent test of clients and connectors. After a restore, an undrop or a rename to an unused name made a consumer group get the whole table again.

**The cause.** Every restore notes a former table 0 under all names. `FreeOffset` took that for a table whose offsets are unknown, whether or not anything was lost.

**The fix.** A restore that names no loss says so in its note. The catalog gets the epoch of the last restore without such a note, and `FreeOffset` goes by that. Restores by earlier releases still count as losses, since their notes do not say whether the stores were old.

**Not chosen.** Leaving the former table out. Producers need it to go on past a batch that no table has.

**The tests** are `an-undrop-after-a-restore-renumbers-every-offset` and `TestOnlyARestoreThatHasLostSomethingUsesUpTheOffsetsOfFreeNames`.

**What it costs.** In a restored cluster, giving a table a name takes one more read of the catalog.
