# `rejects --resend` brought an old large value back

**Found by** the independent test of faults reported in other systems.

**How it showed.** After a resend, a key's next update got the value from before its rejected event.

**The cause.** The event was sent as a row. It became a new reject without its Kafka key, and the old one was deleted.

**The fix.** In a keyed table, a record with an event's shape counts as one that could not be sent, and its reject stays. To land it would undo later changes.

**The tests.** The case `resend-makes-debezium-bring-back-an-old-large-value`.
