# Without a schema, 12.50 became 0.1250 and the year 9999 became 1978

**Found by** the independent tests of outside formats, and of faults reported in other systems.

**How it showed.** With `schemas.enable=false`, real Debezium's values were stored so, with no reject.

**The cause.** The column's scale was taken for the source's, and milliseconds were thought to end in the year 5000.

**The fix.** Text that may be base64 is a reject in a column of numbers, and the error names the settings that help. A number counts as microseconds only beyond all milliseconds, and from 1900 to 2100.

**The cost.** Such connectors need `decimal.format=NUMERIC`, even if the scales were equal.

**The tests.** `TestAnEventsJSONIsReadByItsSchemaAndNeverGuessed`, and the cases `debezium-decimal-without-a-schema-moves-its-point` and `debezium-takes-the-year-9999-for-1978`.

**What stays.** Every number is a valid time as nanoseconds, so to refuse all that have two readings would refuse Postgres's usual `timestamp`, which the manual has promised. Nanoseconds within seven weeks of 1970-01-01 can still pass for microseconds if the column has no unit.
