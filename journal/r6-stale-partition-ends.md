# A partition's end lacked an acknowledged record

**Found by** the independent test of Kafka's clients.

**What was seen.** A consumer that read to the partitions' ends missed a record that was acknowledged before it began, in 15 to 18 of 20 tables. It could also get a row just after its delete.

**The cause.** A fetch that found any records was answered from a view of up to 500 ms ago. A chunk that was being made during a delete kept the row for 10 s.

**The fix.** Every answer comes from a view that is newer than its request. A fetch that has records waiting hurries the node's next poll. A chunk that a removal has overtaken serves only the fetches that came before it.
Giving no end instead would have left clients without a high watermark in most answers.

**The test** is the case `kafka-end-of-partition-misses-an-acknowledged-record`.

**The cost.** Each fetch of a consumer that is behind waits for one poll, and a node then polls up to every 2 ms in place of every 10 ms. The bound of 0.5 ms for each table stays.
