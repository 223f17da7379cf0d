# Java's producer gave up a backlog that compressed well

**How it showed.** With zstd and a `batch.size` of 1 MB, 7,512 of 8,000 records failed after a short stall. The case is `java-producer-loses-a-backlog-that-compresses-well`.

**The cause.** Java fills a batch by its guess of the compressed size, and Kafka limits only that size. A node also limits the size after decompression, and answered `RECORD_LIST_TOO_LARGE`, which is final.

| option | verdict |
| --- | --- |
| A higher limit after decompression | The guess can fall to the true ratio, so no limit is enough, and a write is in memory whole. |
| Land one batch as several writes | A batch would no longer land whole or not at all. |
| `MESSAGE_TOO_LARGE`, after which Java splits the batch | It was avoided on purpose. The parts have `batch.size` before compression, so a batch that fits that is made again unchanged, for ever. |
| **That code, once for each batch** | Chosen. A connection remembers the checksums of the last 1,024 that it has answered so, and fails one that comes again. |

A batch whose answer was lost comes on a new connection, and so is asked again. The note is made when the code is sent, and not when the batch is refused, since one behind a failed batch is only told to come again.
The limits on a write's rows and values get the same answer, because a well compressed batch of a wide table meets those first. No limit has changed, and so neither has a node's memory.

**Other clients,** in one run each. Java's idempotent producer and kafka-python split, and landed every record once and in order through reset connections and a killed node.
librdkafka, through the same faults, and kafkajs failed the large batches, landed nothing of them, and went on in order.

**The tests** are that case, `TestAProducerIsAskedOnceToSplitABatchThatHoldsTooMuch`, and `holds-java-splits-what-it-can-and-fails-the-rest`, which kills a node during the splits, and then plays the loop.
