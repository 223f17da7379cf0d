# A keyed table's deletes and expiries bring tombstones

See [the entry](../r7-copies-of-keyed-tables.md). No limit, timing, workload or seed has changed.

**These took any record of a deleted key for the deleted row.** They now demand or allow exactly its tombstone, and still no value of the row.

- `changes-after-a-version-keep-a-deleted-keys-late-row` and `a-damaged-file-brings-a-deleted-keys-late-row-back` demand the tombstone.
- `consumers-get-rows-whose-delete-was-acknowledged`, `a-keyed-tables-consumer-gets-an-expired-row` and `kafka-keyed-consumer-is-out-of-range-for-other-partitions-rows` pass over it, and wait for one more record.
- `TestRecordsThatExpireOutOfOrderAllCountForTheStart` demands the three tombstones at their offsets. `TestAPartitionStartsAfterItsOwnExpiredRecordsAndNoOthers` passes over them when it looks for a partition's first record.
- `a-large-delete-makes-a-keyed-tables-consumer-crawl` counts only the records before the tombstones.
- `lost-live-copy-stops-a-keyed-table` took the one new data file for the live copy. The tombstones' file comes first, so it takes the next.

**These models and judges now demand a tombstone for each removed key.**

- The model-based test also demands their order and their count in the history. It gives `remove_keys=true` with a keyed table's delete by version.
- `_keyed_judge.py` demands each at its offset and in its partition.
- `_record_judge.py` takes a keyed expiry's rows from its tombstones. They must be old, shown, as many as it says, and absent from the audit. So it no longer stops judging at an expiry without an audit.
  A tombstone does not count as a write that a statement has missed. That of a Kafka record may have any timestamp up to a second after its version's.

**These consume a keyed table that has both Kafka records and other rows,** and go by offsets. Their `client.id` now ends with `by-offset`:
the consumers of both keyed histories, `TestAPartitionStartsAfterItsOwnExpiredRecordsAndNoOthers`, and `TestAKeyedTableGivesEveryChangeAndKeepsAKeyInOnePartition`, which also demands the refusal without it.

`a-keyed-tables-consumer-gets-an-expired-row` and `a-keyed-tables-consumer-misses-a-deleted-keys-changes` are no longer expected to fail.

A second reading found each replacement as strict. One is not listed above: `_record_judge.py` lets a search by time pass over the tombstone of a Kafka record, whose exact time it does not know.

`changes-show-a-deleted-keys-late-event` wanted no change after a delete. It now wants exactly the delete's tombstone, and still no row.
