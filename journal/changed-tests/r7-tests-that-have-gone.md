# The tests that have gone since 4b71e2c3

By name, 44 of that release's 2,107 Go tests are gone, with 12 Python tests and four cases. No script of the simulator, planted bug or configuration of the model has gone.
This round's entries already named 20 of the Go tests, 11 of the Python tests and all four cases, each with its heir or its reason. These are the others.

The Go tests all belonged to Debezium's guesses, which [a contract](debezium-is-one-ordered-stream.md) has replaced. A node now refuses what they made it mend.

| gone | why, and what is demanded now |
| --- | --- |
| `TestADroppedColumnsFieldIsRescuedAndItsPlaceholderRejectsNothing` | It is `TestADroppedColumnsFieldIsRescuedButNeverAsAPlaceholder`. |
| `TestARescuedFieldKeepsItsLargeValue`, `TestARescuedLargeValueIsConvertedForItsNewColumn` | No value is taken from an earlier row. `TestAFieldWithoutAColumnIsRescuedOnceTheTopicEvolvesButNeverAsAPlaceholder`. |
| `TestAPlaceholderNeverReplacesAValueAndATombstoneDoesNothing` | Its deletes and tombstones are in `TestADeleteGoesByItsRowOrItsKafkaKeyAndATombstoneDoesNothing`. Its placeholders are refused, as in the next row. |
| `TestAPlaceholderGetsNoNullAndNothingFromBeforeAnUnreadableEvent`, `TestAPlaceholderWaitsForItsStreamsEarlierBatches`, `TestAnEventWhoseLargeValueIsUnknownIsAReject` | No placeholder is filled. `TestAnEventThatIsNoWholeRowFailsItsBatch` and `TestABatchWithAnEventThatIsNoWholeRowIsRefusedAndNothingPassesIt`. |
| `TestALargeValueThatARejectedEventHasChangedDoesNotComeBack`, `TestARejectedValueCountsWhicheverKafkaKeyTheRowHas`, `TestAValueThatOnlyADeletedRejectHadIsUnknown`, `TestNoValueIsKnownOnceTheGravesOfRejectsAreLost` | No event becomes a reject, and rejects leave no graves. The same two tests demand the refusal. |
| `TestALargeValueFollowsAnUpdateOfItsPrimaryKey`, `TestAMoveTakesNoValueFromALaterRowOfItsOldKey`, `TestAMoveWaitsWhileItsProducerIsAwayOrEarlierEventsLand`, `TestABatchThatIsAheadOfItsPartitionHandsNoRowOver`, `TestBatchesThatNeedEachOthersDeletesAllLandWithTheirValues`, `TestBatchesThatNeedEachOthersDeletesDoNotWaitForEver` | A row with a new key comes whole, so no batch waits for a delete. `TestDebeziumLeavesATableEqualToItsSourceWhileNodesAreKilled` updates the keys of rows with large values. |
| `TestAReplayFromAnyPlaceLeavesEachLargeValueWithItsRow` | It is `TestAReplayFromAnyPlaceEndsInTheSameRows`. |
| `TestOneNodeLeadsAllPartitionsOfDebeziumsTopic`, `TestATruncationGoesByTheSourcesOrderAcrossPartitions` | The topic has one partition. `TestABatchOutsideItsTablesOneStreamIsRefused` and `TestATruncationTakesADeadProducersLateRowsAndLosesToALaterProducers`. |
| `TestATruncationLeavesTheRowsOfTheSourcesOtherTables`, `TestOneBatchTruncatesThousandsOfPartitions`, `TestATruncateOfAPartitionTakesItsRowsThatASnapshotHasAlsoReadFromTheParent`, `TestASnapshotsBatchWaitsOnlyForThoseOfAnotherOrigin` | A topic has one source table: `TestATopicTakesTheEventsOfOneTable`. `source_logged_test.go` tests the truncates of several that an earlier release has stored. |

`test_a_frame_that_did_not_hand_over_is_found_in_a_former_table` is now `test_a_frames_first_piece_is_found_in_a_former_table`, with the same checks, since [no frame hands over](frames-across-releases.md) any more.

The test in `catalog/roots_test.go` that reads roots in every way has lost one way, `Client.Roots`, which nothing else called.

`test/cases/parts/_known_format4.py` was no case. It is now `_unfinished_upgrade.py`, and [starts from 4b71e2c3](rolling-upgrades-start-from-format-6.md).
