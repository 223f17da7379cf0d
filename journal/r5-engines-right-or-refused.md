# An engine's statement is right or refused

**How it showed.** The same statements were played against Turntable and Apache Iceberg's reference REST server 1.11. [We had said](r4-31-what-is-left.md) that an ordinary catalog gives the same wrong answers, or refuses whenever anyone has written. That was wrong.

| statement | before | reference | now |
| --- | --- | --- | --- |
| Spark with its cache: SELECT, a depot appends, DELETE | left the row | refused | refused |
| the same with a MERGE of that key | doubled it | refused | refused |
| a cached MERGE from the table itself, beside a thread | doubled the row | refused | refused |
| Spark's DELETE with a subquery | deleted nothing | refused | refused |
| PyIceberg's delete on a kept table | left the row | refused | refused |
| an overwrite of the whole table from an earlier read | lost the row | lost it | refused, unless allowed |
| DuckDB with a slow clock | 10 of 11 rows | 10 of 11 | 11 |

**Isolation.** We had served `snapshot` in place of Iceberg's default. Only the engine knows a statement's condition, so it must make the check, and Java's library does once it is left alone.
PyIceberg checks only after a 409, and then works the statement out anew on the newest files, which may have been compacted. So a node refuses its first try if rows have arrived, keeps that statement, and commits it when the retry comes.
The price is the reference's conflicts, 4 of 6 statements beside a depot, for whoever chooses nothing.
DuckDB has no such check, and promises snapshot isolation by itself. To refuse it for any new row would fail nearly every statement on a depots' table, so that takes an explicit `serializable`.

**Overwrites.** Notes of each client's loads, refusals and commits guessed whether a DataFrame was old, and missed four ways. One rule replaces three of those four kinds of note: an overwrite of all rows takes no depot's, unless the table allows it.
The notes of scans stay, for overwrites of a part.

**Streams.** A catalog never sees the time from which a stream starts: the request is a plain load. One snapshot holds all the versions since the last load, so Spark gave 300 rows for 100 new ones.
A snapshot for each version would cost four PUTs each. In its place, Java's readers are shown two `replace` snapshots before one that spans several versions. A start inside the span finds the second, whose manifest list does not exist, and a running stream skips both.
A writer's checks open the list of every `replace` after its load. We first guarded a writer only up to its pin, and took a later start to be beyond help: with Spark's cache on, it gave 150 rows for 100.
But the checks skip a manifest that is said to hold only existing files, and a stream does not. So after the pin the list exists, and names such a manifest, which does not.
All those snapshots of a publication share one list, so that costs one PUT. To show the guards only with a pin failed, since Java ignores a refresh whose metadata has the same location.
The price is that Spark's metadata tables which open every snapshot fail on it too.
Flink starts with the rows of the current snapshot, so several versions are now followed by an empty `append`. That was tested with the scan that Flink uses, and not with Flink.

**What is left is the engines' own.** `test/readers/test_reference.py` shows six faults on both servers.
