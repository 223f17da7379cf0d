# Debezium lost rows once the source's key had another column

**Found by** the test of engines and keyed tables. A migration turned the key `(id)` into `(id, depot)`. Postgres had four rows and the table two, with no error.

**The cause.** Each record's Kafka key names the source's key, and nodes read it only for a delete without `before`.

**The fix.** `Events.add` compares every event's key with the table's, and refuses a field that the table's key lacks. That covers a table that was created with too narrow a key.
An update whose `before` and `after` have different keys now removes the old row too.

**A wrong guess** was to demand the same fields on both sides. Debezium asks Postgres for the primary key when it reads the log, and keeps only the columns that the logged row has.
So behind a backlog, a sound source that has renamed a column of its key sends keys with fewer fields, or none. Such a key still identifies a row if the table's does.

**The tests** are `debezium-loses-rows-once-the-sources-key-has-another-column` and `TestAKafkaKeyMayHaveNoFieldThatTheTablesKeyLacks`.

**The cost** is the parsing of each key.
