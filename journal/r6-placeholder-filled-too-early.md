# A rolling restart gave a placeholder an old value

**Found by** the independent record of all kinds of client.

**How it showed.** A few of 3,000 keys had the large value from before an acknowledged update.

**The cause.** A batch waited only for those of its own connection. After its partition had moved, it was filled while the batch before it was on its way through the old leader.

**The fix.** Before it reads, a node [checks that the table has the stream up to the batch](../internal/server/kafka/keyed.go). Otherwise the producer retries. A batch that resumes its stream, as in a topic's new table, is let through if the table still lacks the others afterwards.

Three faults nearby were mended too. Rejects were looked for only by the row's Kafka key, which it may lack. An unreadable event in the same batch did not count. And a reject was read only with the batch's own schemas, which made a needless reject.

**The cost.** Two more reads of the catalog for each batch with a placeholder. Events without Kafka keys read all rejects since their rows.

**The tests.** `TestAPlaceholderWaitsForItsStreamsEarlierBatches`, `TestARejectedValueCountsWhicheverKafkaKeyTheRowHas`, and the case `a-restart-gives-debeziums-placeholder-an-old-value`.

**What failed.** At first a resuming batch had to be its connection's oldest. A producer that reconnected for each try then never got through.
