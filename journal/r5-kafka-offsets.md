# The offsets that consumers will get

There are no consumers yet, and producers are still told a version times 2<sup>24</sup>. But rows are being stored now, so this entry settles what an offset is,
and [the Kafka columns](r5-kafka-columns.md) keep what could not be worked out later. Only the storing is built and tested.

## What an offset must do

- A producer is told one number for a batch, and adds each record's position. So each record takes exactly one offset, even a reject or one of several lines.
- Offsets rise within a partition, may have gaps, and never change: not by a checkpoint, a compaction, a delete, sorting or a replay.
- A replay gives back versions, row ids, the numbers of rejects and each write's description, [and nothing else](r5-lanes.md).
- Rows from HTTP need offsets too, and their tables may get no larger.

## Options

| an offset is | verdict |
| --- | --- |
| The version, and the producer's sequence number, as today | Two producers' batches for one partition can share a version, and then overlap or go backwards. A lag would mean nothing. |
| The version, and a position in it | It is right. But a lag would mean nothing, and a version can have more rows than any fixed number of bits leaves room for. |
| The row's id | A reject has none, and a record of three lines has three. |
| A count for each partition | It has no gaps, so lags are exact. But each version's record would carry 16 counts, or the holder would keep them and a replay have to make them again. Tables that no one consumes would pay too. |
| **The rows and rejects that the table has received before** | Chosen. Every version's record has both counts already. |

## The rule

A write's **base** is its first row's id, plus the number of rejects that its table had received before it. The record at position *i* of its batch has the offset base + *i*.
A batch has at least as many rows and rejects as records, so its offsets end before the next base. All partitions share the one count, and each sees gaps where the others' records are.

| | how it is found |
| --- | --- |
| a row's offset | Its id, plus the rejects before its write, plus its `KafkaShift`. That is null for a row from HTTP, so such rows count up from their base. |
| a reject's offset | Its number, plus the rows before its write, plus its `KafkaShift`. |
| the rows of one record | Those with the same offset. |
| the rejects and rows before a write | From its version's record, whose `Writes` have the counts. The history keeps a record for as long as any of its rows is left. |
| where a fetch starts | A binary search of the history for the version with that base. `Write.Partition` then says which writes to pass over, with no look at their rows. |
| an offset by time | The bounds of `_turntable_timestamp` in the manifest. Rows without one go by their version's time. |
| a repeat's first offset | The dedup index gives its version, and that version's record has its name. If the history has been trimmed, its rows have expired, and it is told -1, which clients take for unknown. |

For example, a table has received 100 rows and 4 rejects. A batch then brings a good record, a bad one, and one of two lines. Its base is 104.

| | id or number | shift | offset |
| --- | --- | --- | --- |
| first row | 100 | | 100 + 4 = 104 |
| reject | 4 | 1 | 4 + 100 + 1 = 105 |
| second row | 101 | 1 | 101 + 4 + 1 = 106 |
| third row | 102 | | 102 + 4 = 106 |

The next base is 108. A delete changes no id and no count of what was received. A sorted file keeps ids and shifts with their rows. A replay makes the same versions from the same descriptions, and the shift is in the pack.

The shift is relative so that the origin can store it before the write has a place, and so that it is null in a batch without rejects or lines.
An absolute offset in data files would spare a consumer the history. But tables written by HTTP would need it too once they had a reject, and a fetch needs the history anyway to find its start.

## What else is stored for consumers

| | why it can't be worked out later |
| --- | --- |
| `KafkaFrame` | A record must come back in a frame that its deserializer reads. One topic may have many schemas, and a Protobuf schema many messages. |
| `KafkaNanoseconds` | An Avro or Protobuf time is cut to microseconds in its column, but must come back equal. |
| `KafkaRawTimestamp` | A producer may send -1, or nanoseconds by mistake, and Kafka gives that back. |

Three things are knowingly not stored: fields that a Protobuf record has and its own schema lacks, the topic, since all of a table's are one log, and header keys that are not UTF-8.

## Left for consumers

All four have [been built since](r5-kafka-fetch.md).

- **Telling producers the base.** The holder's result has only the version, so it needs the base too. The history checker, the model-based test, the mixed history and four other tests take a version from an offset,
  and must look it up in the history instead. Nothing can use the new offsets yet, so this waits for the same format as consumers. Records from before then have offsets that their producers were not told.
- **A partition for other rows.** It must follow from what the history has, such as the producer in a write's name, or else a hash of that name.
- **The jump after a loss.** A restore that has lost rows, or a name that has passed to another table, needs a number in the root that is added to all offsets from some version on.
- **Lag.** Kafka's tools subtract offsets, and so will show each partition the lag of all 16. A lag in rows must come from `Write.Partition`.
