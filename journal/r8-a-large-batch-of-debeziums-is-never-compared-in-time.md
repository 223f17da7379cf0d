# A large batch of Debezium's was never compared in time

**Found** by the test of [the comparison with the stored rows](r8-debezium-is-compared-with-the-stored-rows.md), with a real Debezium and large tables whose keys are random. The machine was busy, and each number is from one run.

| a table of 4 million rows | 57518ada | with the comparison |
| --- | --- | --- |
| 10,000 transactions that insert and delete a row | 2.1 s | 31 s |
| one `DELETE` of 20,000 rows whose only optional column is a null array | 1.6 s | 33 s |

With compression a batch has many more events. If its comparison took over 20 s, the node asked for it again, and began anew. So a sound source waited for ever.

**The causes.** A read of 256 random keys opens most of a large table, at about 250 ms for 4 million rows. Nothing was kept from one try to the next. And every blank delete was doubted, although only an update of the key can lose a value.

**The fix.** A node remembers how far a try has come, and the next goes on from there. A blank delete is doubted only if a creation at the same position follows it, or if it ends its batch.

| option | verdict |
| --- | --- |
| Let the batch land when the time is up | A breach could pass. |
| First look up only the keys | It took as long: 170 to 310 ms for 256 keys. |
| Read 1,000 keys at once | No index serves that, and the manual's batches have fewer than 256. Not measured. |

**The tests** are `a-large-batch-of-debeziums-is-never-compared-in-time`, whose batch failed five tries of five before and landed at the second after, and `TestOnlyADeleteThatMayBeHalfOfAnUpdateIsDoubtedForItsBlanks`.

**What is left.** The `DELETE` now takes 3.4 s. The first line of the table stays, with 14 s in a second run: 300 to 700 such transactions a second at 4 million rows, and fewer in larger tables. An empty table, such as an outbox, took 4.1 s against 2.6 s.
