# Store keys open fewer files

`TestKeysWriteOnlyForAWriterThatMay` compares the access of each load and renewal with an exact value. That had all of a table's `iceberg/` folder for reading, [which led to later rows](../r6-store-keys-followed-a-published-table.md).

It now spells out the narrower list, and the one numbered file for `/iceberg/published`. It is as exact as before, and what it expects for writing is unchanged.
