# A lost catalog still costs the last writes

**How it shows.** Every member of the catalog loses its disk. A write that came after both the backup and its table's last checkpoint is in a pack, and `restore` can only name the loss.

**Why the store can't give it back.** A pack is stored before its swap, and has only rows: no table, no name, no order, and no word of whether the write landed. A stamp adds only a revision.
Guessing from those would double repeats, bring failed writes in, and give versions other contents than clients have read.

**What a fix takes.** The store needs each version's record before its acknowledgment, and those of all earlier versions of the table, since a history has no gaps.

**What was built, and undone.** In `60a96042`, each pack with a stamp ended in the records that were not yet in the store, which its uploader took from a watch of the catalog, and `restore` replayed them.
The case held, also under load, for no more requests and about 0.8 KB more for each write. But every acknowledgment then needed that log to be whole:

- With one long tail and a busy catalog, no stamp came for minutes. Writes to all tables landed and got 504 (`TestAStuckTableIsBoundedAndTakesNoOtherDown`). That test failed again under a lighter load. The catch-up seems to begin anew whenever one of its calls times out.
- Ten other fault tests failed in the same run, nearly all on their deadlines. The machine was overloaded, and the five that were played again under a lighter load passed.
- An attack found five more faults: another way to get no stamp, and four in which a restore failed, gave up writes or took a wrong root.

One stuck table that stops all others is worse than this bug, which needs every member of the catalog to lose its disk.

**What is left to try.** Bring that commit back, with a catch-up that keeps its progress and that holds up only its own table.

**Meanwhile.** Run three members of the catalog. `a-lost-catalog-costs-the-last-writes` is expected to fail.
