# Debezium's placeholder after an update of a primary key

## The problem

Postgres does not log a large value that an update leaves alone, and Debezium sends a placeholder. We took the value from the key's last row, and stored the placeholder if there was none.
An update of a primary key comes as a delete and a creation, so the new key never has a row. The test with real Debezium had updated only the keys of small rows.
A field that went into the rescue column kept its placeholder after any update.

## Options

| option | verdict |
| --- | --- |
| Always make a reject | Safe, but the value is in the table. |
| Read the newest row of the key in the header `__debezium.oldkey` | The two keys are in different partitions. That row may be deleted already, be another row by now, or lack a change that is still on its way. The header's form also depends on a converter. |
| Fill the value in when it is read | Engines read the files. |
| **Find the delete with the same place in the source's log, and take the row just before it** | Chosen. A partition keeps its order, so once the delete has landed, all of the old key's changes have. |

If the delete is neither in the batch nor in the table's last 20,000 versions, the batch gets an error that producers retry. To wait in place would hold up the connection, which may be bringing that delete.

Two batches may each have the delete that the other needs, and a batch lands whole. So after 30 s a node makes rejects of such events. For five minutes it then lets no batch of that table wait, or a large statement would cost 30 s for every few batches.
Any other placeholder without an earlier row is a reject too.

## With real Debezium

One statement updated the keys of 2,000 rows, of which 200 had large values. Each line is one run with three nodes, on a busy machine. No row that was shown differed from the source's.

| Connect's settings | until all had landed, s | rejects |
| --- | --- | --- |
| default | 16 | 0 |
| `producer.batch.size=500000` and `producer.linger.ms=50` | 34 | 86 |
| those, with all events in one partition | 4 | 0 |

We had expected rejects in the first line too. Events with schemas are so large that a default batch probably has only one or two.
The last line used Debezium's `PartitionRouting`, with `partition.payload.fields=source.table` and `partition.topic.num=1`. `REPLICA IDENTITY FULL` avoids placeholders altogether.

## After a reject

Writing this up showed one more wrong row. If the event that last changed a large value became a reject, the next update took the older value from the table.
So a batch with placeholders now also reads the rejects that have the same Kafka key as the row and came after it, and takes the value from there. If such a record can't be read, the event is a reject too.
That is one more read for each such batch, which was not timed. Whoever deletes a reject without mending its row has given that value up.
