# A lost catalog still costs the last writes

**How it shows.** Every member of the catalog loses its disk. A write that came after both the backup and its table's last checkpoint is in a pack, and `restore` can only name the loss.

**Why the store can't give it back.** A pack is stored before its swap, and has only rows: no table, no name, no order, and no word of whether the write landed. A stamp adds only a revision.
Guessing from those would double repeats, bring failed writes in, and give versions other contents than clients have read.

**What a fix would take.** The store would need each version's record before its acknowledgment, and those of all earlier versions of the table, since a history has no gaps. The origin, which asks for the stamp, has neither.
So the holders would have to keep a second log in the store, each taking over its predecessor's unwritten end, and restores, garbage collection and erasure would have to know it. That is a new stored form and a new part of the
protocol. It was designed this far and not built, for lack of time to test it.

**Meanwhile.** Run three members of the catalog. `a-lost-catalog-costs-the-last-writes` is expected to fail.
