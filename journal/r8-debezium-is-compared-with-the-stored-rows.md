# Debezium's doubtful events are compared with the stored rows

**The problem.** [Three breaches](r7-debezium-stops-only-for-a-breach.md) of the manual's setup were called invisible, since their events are also a sound source's. The review of the known bugs pointed out that the table's rows tell them apart.

| breach | what happened | what shows it now | test |
| --- | --- | --- | --- |
| A deferrable key | A shift of equal rows, or a twin that came and went, lost rows. | A transaction deletes a key that it has created, and the key had a row before that. | `real-debezium-loses-a-deferrable-keys-row-unseen` |
| Rows are not logged whole | An update of the key made a large array null. | A delete's `before` is blank where the row has a large value. | `real-debezium-nulls-a-large-array-behind-a-transform` |
| Two Connects | The later one's older snapshot replaced newer rows for good. | A producer's first batch is a snapshot from before the table's last event. | `real-debezium-second-connects-snapshot-leaves-stale-rows` |

All three failed before the change. `test/keyed/breach_test.go` has the sound histories that look like them, in batches of several sizes.

**Telling a repeat from a breach.** After a restart or a reconnect, a creation meets its own row, or a later one.

| option | verdict |
| --- | --- |
| Look up every creation | Each batch would read the table. It would also stop a source whose reload mends a stale row. |
| Go by the row's producer | A reconnect repeats events through the same producer, and all rows from before a restart would go unchecked. |
| Compare the row's time with the commit's | Those are two machines' clocks. With a safe margin it misses all recent rows. It stays, with an hour, for rows of earlier releases. |
| **Keep each event's commit time and position beside its row** | Chosen. Both must be earlier, so a clock that is set back or another server stops nobody. |

The position is one of the row's notes. Earlier releases keep notes and pass over those that they don't know, and a row without one counts for the event. So it needs no new format.
It orders nothing: [ordering by positions](r7-debezium-is-one-ordered-stream.md) brought many bugs, and here a wrong position can at worst miss a breach or stop a Connect.

**Which row?** The first plan read each key's whole history. But that includes erased gaps and rows that a truncate has removed, and no cache serves it.
A plain read knows all that. Only if part of the transaction has landed does the node step back to the version before, and read the changes since.

**A wrong guess** was that only a deferrable key creates a key that has a row. `real-debezium-move-after-a-reload-leaves-its-old-key` drops its table and fills it again, which sends no event, and its Connect stopped.
An `INSERT` of the very row that the key has is now let through. With a deferrable key, a statement finds both of two equal rows or neither, so that loses nothing.

**Whole rows.** To take no blank delete until a topic has seen a whole one needs stored state and a way to vouch, and misses a source that loses the setting later. The row itself needs neither.

**Two Connects.** To refuse every snapshot into a table with rows would stop a Connect that is restarted in mid-snapshot. Such a snapshot is later than all that was sent, and a second Connect's need not be.
Nodes also took the first Connect's events for a second after the other had been noted. Now a node reads the topic after a batch has landed, and acknowledges it only if its producer is still the latest. So whatever was acknowledged, the newcomer's check has seen.

**What is left.** Two Connects that take turns, where one is stopped while it repeats the other's events. A creation that the node no longer remembers. A snapshot that misses a transaction which was open when it was taken, and which the other Connect has sent.

**The cost.** Each row has about 20 bytes of notes before compression, and each batch one more read of the catalog before its answer.
A doubted batch waits for the one before it, and reads the table. These are medians of nine batches, on one node with the bundled store, on a busy machine:

| the table's rows | a batch | without doubts | each key is doubted |
| --- | --- | --- | --- |
| 1,000 | 1 key | 6 ms | 9 ms |
| 1,000 | 500 keys | 26 ms | 50 ms |
| 1,000,000 | 1 key | 6 ms | 50 ms |
| 1,000,000 | 500 keys | 30 ms | 296 ms |

So a source that inserts and deletes a row in each transaction gets about 1,700 of those a second into a large table.
With all of this round's checks, `BenchmarkEvents` takes 29 to 36 ms for 1,000 events, against 24 to 43 ms at 57518ada. A single event takes 57 to 96 µs, against 60 to 92.
