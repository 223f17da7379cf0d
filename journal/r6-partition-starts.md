# A partition's start was wrong in six ways

**Found by** the independent tests of Kafka's clients and of keyed tables, and by the record of all clients.

**What was seen.** Consumers that had missed nothing got `OFFSET_OUT_OF_RANGE`, and by default skipped to the end: at a reject, at a deleted row, at a superseded row, in a quiet partition of a keyed table, and after their topic had moved.
One row with a null time had the opposite effect on the whole table: nobody was told of expired records.

**The cause.** All partitions started at the table's first row that was left, and whatever lay before that counted as expired. A keyed write over HTTP counted for all 16 partitions.

**The fix** is one rule, in `consume/expired.go`: a partition starts after the last of its own expired records that came before all those that it has left.
Each expiry works that out while its rows can still be read, and from format 6 on stores it (`table.Expired`). Nodes apply the same code to expiries that have stored nothing.
A rename or a move notes where the new table ended, so rows that it had lost before do not count against the former table's consumers.

| option | verdict |
| --- | --- |
| Out of range whenever any later record has expired | One late row would send a consumer past all the live rows before it. One that resets to the earliest offset would never get further. |
| Store each keyed write's partitions | It is on the path of every write, does nothing for rows that are already stored, and can't say where in a write a partition's last row is. |
| Work it all out when asked | Erasure takes the keys, and trimming the rest. Finding the expiries means reading all of the history. |
| **Store the result with each expiry** | Chosen. |

**The tests** are `TestAPartitionStartsAfterItsOwnExpiredRecordsAndNoOthers`, which holds every start to a model, `TestOnlyRecordsFromAfterAMovePutTheFormerTablesConsumerOutOfRange`, and five cases, such as `kafka-consumer-passes-over-expired-records-in-silence`.

**The cost.** An expiry's record and a manifest grow by up to 2.4 KB. An expiry reads some of the history, and in a keyed table some keys. That was not timed.

**What stays.** A lasting row still holds its own partition's start, for the reason in the table's first row. What was erased or trimmed before format 6 can't be told apart any more, so it counts as it did.
