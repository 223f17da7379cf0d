# A lost record kept other tables' deleted values

**The problem.** A damaged record without a copy in the version log [kept all packs of its time](r6-a-lost-record-kept-every-pack.md) until a restore, with other tables' deleted values in them.

**The options.** To delete those packs would lose the write for which a backup may have the record. To list the leak under erasure changes nothing.

**The fix.** A pack's index says whose each write is. After two periods of erasure, as for a damaged pack, the table's own writes are salvaged, and a pack that has another table's goes. A record from a backup finds its write among the salvaged ones, by offset and checksum.

**What is left.** A write that was uploaded outside a lane is in no index, so it is kept as if it were that table's. Once the pack has gone, a restore without a backup can set the lost write aside, but no longer replay it. [That was fixed later](r8-a-salvaged-write-lost-its-convoy.md).
