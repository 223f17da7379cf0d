# A damaged pack of many tables no longer stops the cluster

`TestADamagedPackOfManyTablesIsRefusedUntilItIsPutBack` demanded that no node starts, and that all writes land once the pack is back. [The first is no longer wanted.](../r5-replay-and-damage.md#a-pack-of-many-tables)

`TestADamagedPackOfManyTablesStopsOnlyThose` demands that each of the pack's tables is withheld, and that another goes on.
The case `a-restore-sees-a-loss-after-the-pack-is-back` demands that every acknowledged write is in its version once the pack is back, which now takes a restore. Its pack has one table.
