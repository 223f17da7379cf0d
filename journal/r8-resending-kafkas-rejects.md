# `rejects --resend` and `load` harmed keyed tables that Kafka feeds

**Found by** the two tests of clients and connectors.

**How it showed.**

- A resent reject was the table's first row from HTTP, so every consumer got `POLICY_VIOLATION` from then on. `load` did the same.
- A resent reject brought back a key that a later tombstone had removed. A tombstone takes its `newest_by` from the key's rows, and a reject is no row.
- An Avro reject beside a JSON one went as a line of NDJSON, came back without its last byte, 0x0d, and the whole one was deleted.

**Cause.** The command never asked where a reject or the table's rows had come from.

**Fix.** It reads each reject's partition. A Kafka record that is no JSON object is never sent: it could only become a worse reject.
In a keyed table that Kafka feeds, the command needs `--replace-later`. If that table has no other rows, both commands need `--mix-with-kafka`.

Landing a reject with its partition and key would have kept the consumers, but HTTP has no way to say those, and the tombstone would still have been undone.
One flag for both dangers would have let a user who accepts one run into the other.

**Limits.** A keyed table that shows no Kafka record, and has had none of late, passes. A token that may only append can't ask, and neither do the API and engines.

**Tests.** The cases `resending-rejects-stops-a-keyed-tables-consumers-for-good`, `resending-a-reject-brings-back-a-key-that-a-tombstone-removed`,
`resending-rejects-cuts-the-last-byte-off-an-avro-record` and `load-stops-a-keyed-tables-consumers-for-good`.

**Cost.** Each `load` asks for its table's columns once more, and reads one row of a keyed table. These are loads of one row into four million keys, on a busy machine:

| the check | seconds |
| --- | --- |
| none | 0.06 to 0.11 |
| a search of the shown rows for a Kafka record | 1.6 to 1.8 |
| the first shown row, which still takes a look at all keys | 1.4 to 1.5 |
| **one change of the last 32 versions,** or else the first shown row | 0.09 to 0.15 |
