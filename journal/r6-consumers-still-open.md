# What the first fixes left open for Kafka's consumers

Four bugs outlasted the first fixes for consumers. Each has an entry of its own:

- [A short outage ended kafka-python's consumers.](r6-an-outage-ended-kafka-python.md)
- [A keyed table's consumers got deleted rows.](r6-keyed-consumers-got-deleted-rows.md)
- [An erased table's name made offsets jump by billions.](r6-an-erased-tables-name-jumped-by-billions.md)
- [A producer's large frame was in another partition.](r6-a-large-frame-left-its-partition.md)
