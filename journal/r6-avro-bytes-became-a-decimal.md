# An upgrade turned Avro's bytes into decimals

**Found by** the independent test of the Kafka fixes.

**How it showed.** Avro `bytes` with Connect's name for a decimal, but no logical type, had a `binary` column. After the upgrade their records were rejects.

**The cause.** A fix for Debezium's events had Connect's name decide the type in every record.

**The fix.** [They are bytes again](../internal/format/framed/avro_schema.go). Only an event makes a decimal of them, for a column that is neither `binary` nor `json`.

**The tests.** `TestConnectsDecimalWithoutALogicalTypeIsBytesToAvro`.
