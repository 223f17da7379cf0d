# Five smaller wrong answers to Kafka's clients

**Found by** the independent test of Kafka's clients. Each row's test is its case.

| case | the cause | the fix | the cost |
| --- | --- | --- | --- |
| `kafka-lag-never-falls-to-zero` | Lag went by the history, so it counted deleted rows, and gave each partition a sixteenth of a keyed write. | Up to 65,536 rows are counted by reading them, as a fetch would. | That read, for a group that is behind in a table with a key or with removed rows. |
| `kafka-group-is-refused-just-after-its-topic-was-set` | A coordinator refused by a copy of the topics that could be 5 s old. | It first reads them again. | One call to the catalog, which waiting requests share. |
| `kafka-search-by-time-misses-a-far-timestamp` | A timestamp beyond the year 9999 is in another column. | Both are searched. | A second scan. |
| `kafka-lists-a-random-part-of-many-topics` | The list of all topics was cut at 4,096. | It is whole up to 32,768, and refused beyond. | A long list takes more of the node's room. |
| `kafka-max-timestamp-gives-the-first-record` | Unknown negative times were taken for 0. | They get `UNSUPPORTED_VERSION`. | |
