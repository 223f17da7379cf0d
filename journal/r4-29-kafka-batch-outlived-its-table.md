# A Kafka batch landed again once its table was erased or forgotten

**How it showed.** A batch was repeated after its table had been dropped and erased, or renamed 4,096 renames ago. It landed in the table that now had the name.

**The cause.** The door skipped a former table that it could not ask, and the catalog removed old notes of former tables without a trace.

**The fix.** A removed note leaves a mark under its name's hash, of which there are at most 4,096. A batch that may be in a table which cannot be asked is refused (`CheckNotLost`).
It is taken if its stream has gone on in a later table, or if its timestamp is from after the name passed on. Without that last rule, a producer that had only been idle would lose new records,
and librdkafka would double others because of the failure. So a repeat that is stamped by a clock that is days ahead still lands again.
The cost: an old producer that sets old timestamps itself can be refused, and must then be replaced. A rename beyond the 4,096th takes one more catalog transaction.

A producer that goes on past missing batches, as after a restore, is now logged with the numbers that are missing.

**The tests.** `TestAfterAnErasureARepeatIsRefusedAndNewRecordsLand`, `TestFormerTablesAreKeptByNameAndBounded`, `TestAProducerGoesOnAfterARestoreThatLostSomeOfItsBatches`, and the cases `kafka-batch-lands-again-after-erasure` and `kafka-batch-lands-again-after-4096-renames`.

**The attack.** We read the rules against repeats from before and after an erasure, with several batches in flight and with new epochs, and found two limits.
The case `kafka-backdated-batch-is-refused-after-erasure` shows the cost above, and is expected to fail.
Once the table is erased, the cluster is in the same state whether or not that batch had landed in it, so no rule at the door can take the new batch and refuse the repeat.
A fix would have to keep where each stream of an erased table ended, for as long as its producer may come back, which is for ever. That is a new stored form without a bound, and was not built.

The other was that kafkajs stamps each try anew, so its repeat brought an erased row back (`kafka-restamped-batch-lands-again-after-erasure`). The timestamp is now ignored on a connection whose Produce requests are of version 7 or older,
as kafkajs's are, unless it names librdkafka. That costs availability: such an idempotent producer that has sent nothing to a partition between the drop and the erasure, five days by default, gets `INVALID_RECORD` and must be replaced.
Nothing tells its new record from a repeat, and a refusal is better than a double.
