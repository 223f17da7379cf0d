# librdkafka took a partition's end for its start

**Found by** the combined history, once: `get_watermark_offsets` gave 19676 for both, although the partition had a row at 9294. The store had just been killed.

**The cause.** librdkafka asks for the two in two requests. If it reads an error for the start and an answer for the end together, the answer overwrites the error, and it reports the one offset that it has for both.
A node knows the end from the catalog, but may need the store for the start. So the node's answers were right, and so was the judge.
That run's record was not kept. But with the store refusing reads, 12 of 1,000 calls gave that answer, and 41 of 200 when the calling thread was short of CPU.

**The fix.** Once a start has failed, [the connection's next question for that partition's end fails too](../internal/server/kafka/watermarks.go), if the client may be librdkafka.

**The tests** are `librdkafka-takes-a-partitions-end-for-its-start` and `TestAPartitionsEndFailsOnceAfterItsStart`.

**The cost.** A client that asks for the two separately may have to ask once more.
