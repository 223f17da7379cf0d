# Debezium's tests under its contract

Nodes now [refuse](../r7-debezium-sends-whole-rows.md) what they used to mend or keep as a reject, and take [one ordered stream](../r7-debezium-is-one-ordered-stream.md).
Each history must end in the right rows, or in a refusal with no change and no reject. No case was dropped. Sizes, waits and faults are as they were, unless this page says otherwise.

**Cases with real Debezium** now take Connect's settings from the manual, and call `send_whole_rows` where they relied on placeholders or on a topic for each partition.

| `real-debezium-…` | the other change |
| --- | --- |
| `snapshot-of-a-partitioned-table-*`, `snapshot-undoes-*`, `truncate-during-*`, `blocking-snapshot-of-a-parent-*`, `truncate-of-many-partitions-*` | The table is published through its root. So a row and a truncate come once, and the counts that are waited for are lower. The last one's control truncates the parent. |
| `truncate-leaves-a-partitioned-tables-snapshot` | The routed partitions must stop Connect and land nothing. The history then runs with the manual's setup. |
| `truncate-after-a-rename-*`, `truncate-of-one-partition-*` | The second topic must be refused. The first then swaps topics, and the second uses a table for each partition. |
| `restart-of-connect-*` | It kills Connect once the statement's first batch has landed, since no batch waits for a delete any more. |
| `mended-row-*`, `value-that-does-not-fit-*` | The event must be refused, no later one may land, and every row must come once the table is mended. |
| `replayed-key-update-*` | It keeps Connect's default of a minute between saves, which its replay needs. |
| `loses-rows-when-a-deferrable-*`, `deferred-replacement-*` | They also pass if Connect stops before a wrong removal. The first plays its control first, since nothing lands after a stop. |

**Cases in `records`.**

| what they sent | what they demand now |
| --- | --- |
| a placeholder | It is refused and changes nothing. The same history with whole rows gives the rows that were demanded before. |
| a value that was allowed to be a reject | It is refused. `landed` returns that refusal in place of the rejects, and fails for any reject. |
| one producer's events out of order | One partition can't do that. The late event comes from an earlier producer, and must lose or be refused. |
| several source tables in one topic | The other tables' events are refused, and the topic's own truncate takes all rows. |
| bytes without a schema (`debezium-rejects-bytes-whose-base64-looks-like-hex`, and the control of `…-takes-hex-for-base64`) | With a schema they land, and without one all are refused. |

`a-restart-gives-debeziums-placeholder-an-old-value` sends whole rows to partition 0 through the same restarts, and demands that every key ends with its second event.
`mixed-history-keyed` sends its events to partition 0 of a topic with a name of its own, without placeholders. Its judge demands that nothing is rejected.

**Go tests.**

- Those of filling placeholders, of moves that wait, of twins and of the graves of rejects have gone with that code: `test/keyed/placeholders_test.go`, both `moves_test.go` and both `twins_test.go`, and their like in `events_test.go` and `order_test.go`.
  `TestABatchWithAnEventThatIsNoWholeRowIsRefusedAndNothingPassesIt`, `TestAnEventThatIsNoWholeRowFailsItsBatch` and `TestABatchOutsideItsTablesOneStreamIsRefused` demand the refusals. Each form of the placeholder is still tested.
- The tests of late events, truncates and replays in `order_test.go` use two producers in place of positions.
- The tests of comparing positions are unchanged, in `source_logged_test.go`. Truncates of one of several source tables are now tested there, and in `holds-debeziums-stored-order-outlives-an-upgrade`.
- `TestDebeziumLeavesATableEqualToItsSourceWhileNodesAreKilled` has the manual's setup, and now also updates the keys of rows with large values during the kills.
- `TestDebeziumCopiesEachTypeRightOrMakesRejects` became `…OrIsRefused`. The listed types must be refused, where they might be rejected, and all others must be equal. Its run without schemas has whole rows.

A second reading of the cases' and the types test's diffs, and of the names of the deleted Go tests, found no weaker replacement. It found no test of a Connect that runs through `finish-upgrade`, which left stale rows and now has a case.
It also changed two tests: `TestTwoRowsThatShareAKeyInATransactionAreRefused` demands the refusal of an updated twin at its delete, and `TestATransactionTakesOverOnlySoManyRows` demands an exact count.
