# A librdkafka consumer that closed made its group skip records

**Who found it.** The independent test of the fixes for a full store, in a history of keyed tables. With default settings and no fault, a group lost 291 of 300 rows. `143dcc3b` lost none.

**The cause.** This round's fix for batches without records takes consumers across gaps by control batches. While librdkafka closes, it drops the records that it has fetched ahead, but stores the offset of a control batch behind them, and commits that.

**The fix.** librdkafka gets no control batch, and crosses gaps as kafka-go does. To send one only on a connection that has delivered no records was rejected, since the client keeps its records when it connects again.

**The test** is `a-librdkafka-consumer-that-closes-skips-its-unread-records`.

**What it costs.** Its position stays short of a partition's end after a reject or a deleted row.

**Under another name.** The first fix knew librdkafka by its software name, which a program may set. The rule is now the other way round: a client that gives a name gets control batches only if it is Java's, kafka-python, franz-go or Sarama.
One that asks for ApiVersions at version 0, as librdkafka did before 1.4, gets none either. The test is `a-renamed-librdkafka-that-closes-skips-its-unread-records`.
A first version of that rule caught Java too, which asks at version 0 before it signs in, and Spark then timed out at a gap. `test_consumers.py` found that. The last such request of a connection now decides.
