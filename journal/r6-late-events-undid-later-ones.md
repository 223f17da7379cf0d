# Debezium's late events undid later ones

**Found by** the second independent test of the doors, with real Debezium.

**How it showed.** Rows were stale and deleted rows came back, after a key's type was widened during a backlog, and after the kernel had sent a dead Connect's batch again.

**The cause.** Among a key's events the last to land won. A widened key has another Kafka key and so another partition, and a dead process has another producer id.

**The fix.** In the contest of a key's rows, an event loses if it [certainly precedes](../internal/table/source_logged.go) the last one that counted.
A delete that has been settled is [read again](../internal/read/scan/events.go) from the last 20,000 versions before the settlement, for keys that have no settled row.

| ruled out, not built | why |
| --- | --- |
| Order by `lsn` | A new server starts again. An insert is logged before it waits for the transaction that deletes its key. |
| Order by the commit's time | A clock may be set back, and a snapshot has Connect's. |
| Check at the Kafka door | It costs a read for each batch, and two batches on their way don't see each other. |
| Graves for deletes | They outlast erasure, and count towards `--max-keys` for ever. |

**The cost.** Each contest reads the column of sources, and takes 24 more bytes for each unsettled key, or about 120 with events. It makes one more read if an unsettled event's key has no settled row. It needs format 6.

**What is left.** Other databases' events go by landing alone. So does an event that is later than 20,000 versions behind its key's delete.
An event with a placeholder that overtakes a change of that large value still gets the older value, since nothing shows that an event is missing. One partition for the table avoids that. The case `debezium-placeholder-overtakes-its-value` is expected to fail.

**The tests.** `TestALateEventUndoesNoLaterOne`, `TestAnEventPrecedesAnotherOnlyIfThatIsCertain`, and the cases `real-debezium-keeps-old-rows-once-the-key-is-widened` and `real-debezium-late-batch-of-a-dead-connect-undoes-later-events`.
