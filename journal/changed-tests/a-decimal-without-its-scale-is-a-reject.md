# A decimal without its scale is a reject

`TestEventsWithoutSchemasGoByTheColumnsTypes` demanded that a decimal in base64 is read at its column's scale. [That guess stored wrong values.](../r6-debezium-without-a-schema-was-guessed.md)

The test now sends the same price as a number, and demands the same row. It also sends the base64, and demands a reject that names the setting.

**Checked by someone who did not write the change:** as strict. The old test was wrong: base64 has no scale, and 143dcc3b stores the whole number 1234 as 12.34 in a `decimal(12,2)` column. The new one demands the same row and the old reject, and the new reject too.
