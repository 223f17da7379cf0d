# A partition's start fell back at the next expiry

**Found by** the independent test of the Kafka fixes.

**How it showed.** It fell from 20101 to 0, and a fetch passed over 100 expired records in silence.

**The cause.** A start that had risen through a delete was not stored. The next expiry worked it out from the expired ids that are kept, which are only 2 KiB for all partitions.

**The fix.** [A partition's earlier end](../internal/read/consume/expired.go) is a floor for its start, if no record is left before that.

**The tests.** The case `kafka-partitions-start-falls-back`.

**What is left.** Random runs had also shown starts that fell in keyed tables. They were not repeated after the fix.
