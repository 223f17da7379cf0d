# Bytes whose base64 looked like hex were rejects

**Found by** the independent test of the Kafka fixes.

**How it showed.** Without schemas, 1 in 256 values of three bytes made its event a reject, under Debezium's default settings.

**The cause.** A guard against `binary.handling.mode=hex` went by the text alone.

**The fix.** [It applies](../internal/format/framed/debezium_json.go) only if a schema calls the value a string, which the default never does.

**The tests.** `TestAnEventsJSONIsReadByItsSchemaAndNeverGuessed`, and the case `debezium-rejects-bytes-whose-base64-looks-like-hex`.

**What is left.** Without a schema, hex for a `binary` column is read as base64 if its length allows. A node can't tell the two apart, and the manual asks for the default.
