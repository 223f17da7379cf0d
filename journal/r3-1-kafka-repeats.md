# What a Kafka producer could still double

**Problem.** [Rejects](r3-1-rejects.md) ended the common cause of doubled records. Left were librdkafka's timeouts, batches that are too large,
three kinds of late repeat, and the wrap of a producer's epoch. The rule was that only doubling which Kafka itself shows may remain.

## Against Kafka itself

`make compare-kafka` sends 96,000 records in 36 s with librdkafka (confluent-kafka 2.16), and pauses one process three times for 7 s. Kafka is 4.1.0, with one replica.
The table has the records doubled in each run, on a busy machine. No run lost an acknowledged record.

| paused | `message.timeout.ms=5000` | 47 records too large | the same, within `message.max.bytes` | default timeout, or 0 |
| --- | --- | --- | --- | --- |
| the only Kafka broker | 0, 0, 0, 1,664, 0, 1,662, 834 | 10, 3, 2 | 0 | 0, 0, 0 |
| one of three Kafka brokers | 0, 0, 0, 0 | 6, 8, 8 | 0 | 0, 0, 0 |
| the only node | 808, 0, 0, 0, 0, 0, 0 | 38, 3 | 0 | 0, 0 |
| one of three nodes | 0, 0, 0, 0 | 0, 2, 26 | 0 | 0, 0, 0 |
| the catalog | 0, 0, 0 | 30, 34 | 0 | 0, 0 |
| the store | 0, 0, 0 | 0, 0 | 0 | 0, 0 |

So both kinds are the client's: it gives new numbers to a batch whose answer it has not had. The user's page names the two settings that avoid them.
Overload, an unavailable node and a missing table get codes that producers retry, so they fail a batch only through its timeout. A token's tables never change,
and a forbidden topic is refused in the metadata, before a batch is sent.

**Not solved.** With the short timeout and a single node, 17,500 to 47,000 records timed out, against Kafka's 16,200. Once its queue is as old as the timeout,
librdkafka waits for all its answers after each record that expires, and ours take ten times as long as an unreplicated broker's. They are reported as failed.

## Late repeats

The dedup index forgot a stream after 15 minutes. The door then trusted the batch's timestamps, or searched a history that retention may have trimmed.

| option | against it |
| --- | --- |
| Always search the history | A producer that was idle for four hours beside a hot table would be refused, and trimming still defeats it. |
| Keep only a stream's end for ever | A batch before the end may have landed or not, and the answer would be a guess. |
| **Keep a stream's names for ever, like a producer's** | 51 bytes in the store for each batch, and 32 in a summary for each stream. |

The search and the clock are gone. An index is one table's, though, so a name that passes to another table needs more. The catalog now notes each table that gives
a name up, before it does, and the door asks those tables too until its connection has landed a new batch. Putting the note into the swap would have needed a 129th operation.

## The wrap

**A wrong guess.** We first only compared epochs the shorter way round, thinking that they rise one failed batch at a time. librdkafka's log then showed several hundred
a second while records time out. So after a long outage a live producer's epoch can seem to be over, and with streams kept for ever it would have stayed so.

Such a batch is now asked for again, which a request that was given up long ago cannot answer. The second sending may itself be held up, so it lands only if
the stream has had no write since the refusal. That one condition, `ResumesBefore`, also replaced the flags `Resumes` and `Skips`.
The wrap is tested with single requests. Our outages of up to 130 s took a real producer only to epoch 11,262.
