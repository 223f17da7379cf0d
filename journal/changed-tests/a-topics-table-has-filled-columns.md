# A table that a topic creates has filled columns

Such a table now has `_turntable_value`, `_turntable_error` and `_turntable_arrived`. A bad record is an unfit row there, and consumers get kept bytes.
Left alone, the tests below would have failed for the three new columns, would have missed an unfit row where they look for rejects, or would no longer have reached the encoder.

- **Rows** are compared without the three columns, and unfit rows are counted with the rejects (`parts/_filled.py`). That is in `Topic` of `parts/_outside_records.py`, `errors` of `parts/_specs_registry.py`,
  and the cases `avro-with-an-invalid-decimal-is-a-reject`, `protobuf-from-kafka-connect-is-a-reject`, `protobuf-map-from-confluents-registry-is-a-reject` and `protobuf-nested-message-after-a-map-is-mistaken`.
- **Consumers** read after the three columns have been dropped, so the records are still made again from their rows. That is in `Topic.consume` and `consumer-gets-another-branch-of-an-avro-union`.
- `test_serializers.py` does both. Before the drop it also demands the very bytes that were sent.
  `test_a_schema_that_the_registry_lacks_makes_a_reject` has a longer name, and demands an unfit row first, and the same reject after the drop.
- `TestATopicThatEvolvesRescuesNewFieldsOfJSON` names the columns that it reads of the new table, and also demands that its row has no error.

No limit, timing, workload or seed has changed.

A second reading found each replacement as strict, and one test that was missed: `TestRecordsLandOnceAndWholeWhileEverythingChanges` now demands that no row is unfit, and leaves the arrival out when it counts a row's fields.

`errands-of-gateways` compares an evolving table's rows without the kept bytes and the time of arrival. It still wants no `_turntable_error`, and every field as it was sent.
