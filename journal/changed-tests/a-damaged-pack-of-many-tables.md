# A damaged pack of many tables no longer stops the cluster

`TestADamagedPackOfManyTablesIsRefusedUntilItIsPutBack` demanded that no node starts, and that all writes land once the pack is back. [The first is no longer wanted.](../r5-replay-and-damage.md#a-pack-of-many-tables)

`TestADamagedPackOfManyTablesStopsOnlyThose` demands that each of the pack's tables is withheld, and that another goes on.
The case `a-restore-sees-a-loss-after-the-pack-is-back` demands that every acknowledged write is in its version once the pack is back, which now takes a restore. Its pack has one table.

**Checked by someone who did not write the change: as strict, with one more case.** The refusal had to go, since it let a few tables' trouble reach all. But no test put back a pack of *many* tables any more,
and the fourth table of the new test's pack does not exist. `holds-a-pack-of-many-tables-loses-nothing-once-it-is-back` now demands both on real processes, for 16 tables. It held.
