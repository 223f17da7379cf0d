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
so a producer with plain tombstones in every request has one in flight, and not five. Batches with only objects pay nothing. These costs were not measured.

**A refusal fails the whole batch,** which a bad record otherwise never does. Kafka does the same to a record without a key in a compacted topic. A reject would tell the producer that the row has gone.
With `acks=0` a refusal would lose the good records unseen, so there the tombstone is still a reject.

**What is left.** If a topic is keyed by something else, and the row that would show it is still on its way through another connection, or came without that key, the key is read by the stated order alone.

**The test** is `TestATombstoneRemovesItsRowOrIsRefused`, with 38 pairs of a type and a key.
