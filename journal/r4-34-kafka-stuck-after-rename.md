# A Kafka producer that reconnects after each error was stuck after a rename

**How it showed.** After its table was rotated, 20 of 20 tries on new connections got `KAFKA_STORAGE_ERROR`.

**The cause.** A batch could resume its stream in the new table only when it came twice on one connection.

**The fix.** It also resumes if its stream ends just before it in one of the tables that have had the name. The cost is a read of those tables' tails and dedup indexes, for a connection's first batch of a partition after a rename.

**The tests.** `TestAProducerThatReconnectsAfterEveryErrorGoesOnInTheNextTable`, the simulator's Kafka sweep, and the case `kafka-reconnecting-producer-stuck-after-rename`.

**The attack.** Idempotent librdkafka, Java and kafka-python each sent over 3,000 records through 14 to 19 rotations, some of which gave an earlier table its name back.
In one run connections were reset before each rotation, and in another nodes were killed. Over all the tables, no record was missing or doubled.
