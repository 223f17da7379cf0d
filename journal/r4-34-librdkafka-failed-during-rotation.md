# librdkafka failed records while a table was rotated

**How it showed.** A gap of 1 s between a rename and the new table failed 31 records at once.

**The cause.** The metadata said `UNKNOWN_TOPIC_OR_PARTITION`, which librdkafka takes as final for a topic that it has known for 30 s.

**The fix.** For a name that a table has given up, it says `LEADER_NOT_AVAILABLE`. The cost is a catalog read for each missing topic, and that producers of a dropped table wait out their timeout.

**The tests.** `TestANameThatATableHasGivenUpHasNoLeaderForNow`, and the case `librdkafka-fails-records-while-a-table-is-rotated`.
