# A producer's tombstone has no value, and copies can take a late row

This is still open. No option below was built, so the verdicts are reasoning and not measurements.

**The problem.** With `newest_by`, the table remembers a producer's tombstone at its key's greatest value, and forgets a delete's. Readers get both with a null.
A follower can't tell them apart (`a-followers-copy-takes-a-late-row-after-a-kafka-tombstone`). A consumer can, but lacks the value once a later delete hides the row that had it (`a-copy-takes-a-late-row-that-a-producers-tombstone-keeps-out`).

| option | what stands against it |
| --- | --- |
| Look the value up when the batch arrives, and store an ordinary removal | Copies are then always right. But the lookup must see the producer's earlier batches. If one is sent again and lands after the lookup, the tombstone loses to its row, and the key stays. So such a batch must wait until its stream has got that far, which only the holder knows. |
| Store that value only as a hint, and let the tombstone win as now | After the same race a copy keeps a row that the table has removed, which is worse than today. |
| Land the batch only if its origin has seen all rows, as a delete does | Exact, but each such batch holds the table's writers back, and appends, packs and replays have no such condition. |
| Work the value out when it is read | Exact, and stores nothing. A backlog needs a contest from its start, a map of all its tombstones, and a read of all settled keys for each of a consumer's chunks. |
| Give followers a further column | CSV and Arrow readers go by position, and it does not help the consumer. |
| Let the next settlement bring a tombstone for a late row | It also mends a copy that began with a read. But the copy is wrong until then, and every judge of histories must learn that settlements bring rows. |

The first is the most promising, together with a question to the holder about the stream's end. The last is needed in any case for `a-new-copy-of-a-keyed-table-takes-a-removed-keys-late-row`.
