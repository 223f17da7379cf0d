# A decimal without its scale is a reject

`TestEventsWithoutSchemasGoByTheColumnsTypes` demanded that a decimal in base64 is read at its column's scale. [That guess stored wrong values.](../r6-debezium-without-a-schema-was-guessed.md)

The test now sends the same price as a number, and demands the same row. It also sends the base64, and demands a reject that names the setting.
