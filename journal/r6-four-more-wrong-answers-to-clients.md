# Four more wrong answers to clients

**Found by** the independent test of the doors, and the first by the record of all clients.

| test | the cause | the fix | the cost |
| --- | --- | --- | --- |
| `librdkafka-skips-to-the-end-during-a-rename` | Asked for a partition's start while the table had another name, a node said that the topic was unknown. librdkafka then followed `auto.offset.reset`, and skipped every row. | If a table has had the name, that client is told to retry, as in Metadata. | It keeps asking about a dropped table. |
| `kafka-search-by-time-finds-a-keyed-tables-deleted-row` | The search did not leave out what a fetch does. | It does now. | It waits for the survey of the table's deletes. |
| `python-append-repeats-a-generators-last-row` | Rows were listed before they were encoded, so a dict that a generator filled anew stood there many times. | A generator's rows are copied as they come. | That copy. |
| `test_bytes_within_json_are_refused` | Arrow took a pandas column's nested bytes as they were, and a node spelt them in base64. | They raise `ValueError`. | |
