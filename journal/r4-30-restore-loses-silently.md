# A restore took what was lost for what had never been

**How it showed.** With one of four data files missing, `restore` exited with 0 and left none of 40 rows, and garbage collection then deleted the three sound files. One lost pack cost every later write. A lost manifest, a lost copy for engines, or damage in a replaced manifest stopped the restore of every table. Lost writes, deletes and tables got at most a warning.

**The cause.** It chose the newest manifest of which nothing was missing, cut the tail at the first missing pack, and had no way to give up one object.

**The fix.** A restore first only reads. It chooses each table's furthest state whether or not that is whole, and lists what it lacks. With any loss it changes nothing unless it has `--accept-loss`. It then copies what it leaves out to `set-aside/`, and makes a checkpoint and a delete that leave the table as if the lost rows had been erased, so no other row changes its id or its version. A lost manifest is made up for by the footers of the data files. Writes after the backup are found by counting the rows in packs, and a move of the packs leaves a note in the main store.

The costs: a restore reads every write of the tails, and with a loss it copies the recent packs. A script that restores an old backup needs the flag. A repeat after the backup looks like a loss. A gap in the history also gives up the history before it. A backup lists the recent packs, and has new fields that the last release ignores.

**The tests.** `loss_test.go` in `maintain/backup`, in which `TestAnyOneObjectCostsAtMostItsOwnRows` loses or damages one object for each of 150 seeds. The cases `restore-empties-…`, `restore-silently-goes-back-…`, `one-lost-pack-costs-…`, `restore-after-a-move-…`, `restore-brings-…`, `restore-leaves-…`, `lost-manifest-…`, `lost-live-copy-…` and `damaged-garbage-…`.

**The attack.** The case `random-damage-costs-only-what-was-lost` was played with about 40 seeds, some of them with nodes and backups of 08d015a, and some with restores that were killed half way. With a reading of the code it found four bugs: [rows given up that had a copy](r4-30-restore-gave-up-sound-rows.md), [a lost list](r4-30-lost-list-ends-table.md), [damage that was passed over](r4-30-restore-overlooked-damage.md) and [equal writes](r4-30-equal-writes-hid-a-loss.md).
