# A crowded catalog dropped an evolving topic's records

**Who found it.** The independent test of the operator's tools. While the catalog took no new columns, an `acks=0` batch of 100 records had one with a new field. None landed, and none was a reject.

**The cause.** A batch whose table could not evolve was refused, for its producer to retry. One with `acks=0` never hears of that.

**The fix.** If the catalog has no room, such a batch is parsed for the table as it is. Records that do not fit become rejects, as they do while the registry is down.

**The test** is `a-crowded-catalog-drops-an-evolving-topics-records`.

**What it costs.** One more parse of that batch. A batch whose table does not exist yet is still refused, since there is nowhere to keep it.
