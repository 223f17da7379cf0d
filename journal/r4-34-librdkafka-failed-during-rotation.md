# librdkafka failed records while a table was rotated

**How it showed.** A gap of 1 s between a rename and the new table failed 31 records at once.

**The cause.** The metadata said `UNKNOWN_TOPIC_OR_PARTITION`, which librdkafka takes as final for a topic that it has known for 30 s.

**The fix.** For a name that a table has given up, it says `LEADER_NOT_AVAILABLE`. The cost is a catalog read for each missing topic, and that producers of a dropped table wait out their timeout.

**The tests.** `TestANameThatATableHasGivenUpHasNoLeaderForNow`, and the case `librdkafka-fails-records-while-a-table-is-rotated`.

**The attack.** The fix broke kafkajs. After one send to a dropped table, it went on asking for that topic, and failed every send to its other topics. So a Metadata request of kafkajs's version gets the old code again,
and its sends fail while a name has no table, as they did before. The case `kafkajs-stuck-after-a-send-to-a-dropped-table` shows it. librdkafka, Java and kafka-python failed no record in 33 rotations with gaps of up to 1 s.
