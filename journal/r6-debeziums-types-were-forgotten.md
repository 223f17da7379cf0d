# Debezium's events lost their types

**Found by** the independent tests of outside formats, and of faults reported in other systems.

**How it showed.** The text 1200 became -2659020, bytes became their base64, a NaN in the old row refused a delete, and long decimals and times of day made rejects.

**The cause.** Avro and Protobuf were spelt as JSON before any column was known. A JSON Schema was not read, and a list's items seemed to have no schema.

**The fix.** Each value keeps its kind and Connect's name until it meets its column. [The same rules as for a plain record](../internal/format/framed/debezium_types.go) then decide, and only the result is spelt as JSON. Of the old row only the key is converted.
To keep decoded values until the rows are made would take 96 bytes for each, and the values from earlier rows are JSON anyway.

**The cost.** A decimal or a double that its column would round is now a reject.

**The tests.** `TestAnEventInAvroStoresWhatAPlainRecordDoes`, `TestDebeziumsCountsGoByTheirNamesInEachFormat`, `TestDebeziumCopiesEachTypeRightOrMakesRejects`, and the cases `debezium-in-avro-*`, `debezium-avro-*`, `debezium-reads-listed-decimals-as-base64` and `debezium-rejects-a-time-of-day`. Confluent's converters can't be installed, so the events in a registry's frame are made by the tests.
