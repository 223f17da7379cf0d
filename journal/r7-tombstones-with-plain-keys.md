# A tombstone with a plain key removed nothing

**How it showed.** A keyed table read a tombstone's key only as a JSON object. `P1`, which is how most compacted topics are keyed, was acknowledged and became a reject, and the row stayed.
The case is `a-tombstone-with-a-plain-key-deletes-nothing`.

**The difficulty.** A key has no type. `1234` is a number as text, and also 825373492 from Java's `IntegerSerializer`. A small number from its `LongSerializer` begins as a registry's frame does.
`"P1"` may be JSON or have real quotes. And a topic may be keyed by something other than its table's key, so that a tombstone for customer 42 would remove order 42.

| option | verdict |
| --- | --- |
| Refuse all but objects | It is safe, but then the usual topic can't delete at all. |
| Read the key by its column's type | Alone, it removes the wrong row in the cases above. |
| Remove whichever rows came with that Kafka key | It covers every serializer, but misses rows from HTTP, and must wait for the producer's earlier batches on all nodes. |
| **Read it by a stated order, and check that against the rows that came with that key** | Chosen. The check can only refuse. |

Rows already keep their Kafka keys, which are indexed. So the check is one read for each thousand plain keys of a batch. At first it did not wait, and so missed the row of a batch that was sent just before. It now waits for the connection's earlier requests,
so a producer with plain tombstones in every request has one in flight, and not five. Batches with only objects pay nothing.

**The first check could remove the wrong row.** It asked only the rows that had come with the tombstone's key. With orders that are keyed by customers, no row has come with the key of a customer who has no orders,
or only some from HTTP, and so the order with that number went. Release 4b71e2c3 had made a reject, so this was a new loss under default settings.
A key that no stored row came with is now checked against the row that it would remove, and against 100 rows each of the table and of the batch. If one's Kafka key names another row, the batch fails.
To refuse every such key would have been simpler, but a table that was loaded over HTTP could then not be kept up by tombstones, and nor could a tombstone be sent twice.

**Large numbers look like text.** From 538,976,288 on, the four bytes of an integer can all be letters. Those were read as text and refused, which failed half of the records of a well keyed topic.
Text that spells no number is now read as bytes. The check covers that reading like any other.

**What it costs.** This is one run with 3,000,000 rows in random order, a store with 20 ms of latency, and a machine whose cores were all busy. librdkafka spread the tombstones over 16 partitions, and each had its row.

| tombstones | objects, before the first checkpoint | plain, before it | plain, after it |
| --- | --- | --- | --- |
| 1 | 0.02 s | 2.3 s | 0.05 s |
| 100 | 0.17 s | 3.4 s | 2.8 s |
| 10,000 | 0.16 s | 22 s | 21 s |

The first two columns are medians of three, and the last is from a second run. A read of 1,000 keys passes the index by, and took 1.1 s. By the table's own key it took 0.7 s, so that is no way out.
Keys without rows take up to twice the reads, and the sample took 0.04 s. To check only some of a batch's keys would bound the cost, but would let a wrong removal through. So the manual advises objects for many removals.

**A refusal fails the whole batch,** which a bad record otherwise never does. Kafka does the same to a record without a key in a compacted topic. A reject would tell the producer that the row has gone.
With `acks=0` a refusal would lose the good records unseen, so there the tombstone is still a reject.

**What is left.** If no row that the check reads shows another way of keying, as when all came over HTTP, the key is read by the stated order alone. The node then has nothing else to go by, so that is the contract.
With a registry, 3,000 records took 75 s and not 2.5 s when their `long` keys looked like frames of 185 missing schemas, since a node doubts each such answer for 2 s. Without the check of other rows they took 31 s. To pass over such rows would have weakened it.
In a table where some rows do show it, the repeat of a batch that has landed can be refused, since the row that vouched for its key has gone.

**The tests** are `TestATombstoneRemovesItsRowOrIsRefused`, with 41 pairs of a type and a key, and `TestATombstoneForSomethingElseRemovesNoRow`.
