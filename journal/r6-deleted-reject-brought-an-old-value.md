# Deleting a reject brought an old large value back

**Found by** the review of [an earlier entry](r5-debezium-key-updates.md#after-a-reject), which had accepted it.

**How it showed.** An event changed a large value and became a reject. Once that was deleted or had expired, the key's next update stored the older value as current.

**The cause.** Nothing but the reject told that the key's row was out of date.

**The fix.** A removal of a keyed table's rejects brings graves: for each Kafka key a digest, and its reject's version. A row that is not newer than its key's grave fills no placeholder, so that event is a reject.
Graves are stored as those of removed keys already were, so this does not wait for format 6. An older node that checkpoints such a removal drops them.

| other options | why not |
| --- | --- |
| Doubt every row that is older than any deleted reject. | One delete would reject the updates of nearly all keys. It is kept for more than 262,144 graves, and for rejects or graves that can't be read. |
| Refuse the delete. | A reject may hold personal data, and retention must go on. |
| Store a hidden row beside the reject. | Settling erases it. |

**The cost.** 32 bytes for each such key, a read of the keys and a pack for each such removal, and one more read of the catalog for a batch with placeholders. A key is also doubted if its rejected event had left the value alone, or came just before its row in one version.

**The tests.** `TestAValueThatOnlyADeletedRejectHadIsUnknown` and `TestNoValueIsKnownOnceTheGravesOfRejectsAreLost`. The first found two mistakes in the fix: a range of ids from 0, where those of rejects begin at 2^62, and a checkpoint that took these graves for the rows'.
