# Lists of empty structs were all parsed at once

**Who found it.** The independent test of the clients. One request of 9 MB took a node of 1 GiB past 2 GiB.

**The cause.** A body's values were reckoned as its lines times the table's width, which leaves out the entries of lists and maps. So 3,000 small bodies of a million nulls each did not wait for their turn.

**The fix.** `rows.ValuesIn` also counts each `{` as the widest struct that the table has in a list or a map. Both doors use it. In `kafka-records-of-empty-structs-exhaust-a-node` that took a node's peak from 928 to 187 MiB, and the case's time from 14 to 32 s, in one run each. Avro, Protobuf and Arrow took turns already.

**An option that was dropped.** The builder could ask for its turn once it has made many nulls. That is exact, but each of the 3,000 would wait with its first 65,536 values in memory.

**The tests** are `lists-of-empty-structs-exhaust-a-node`, which now peaks at 323 MiB, and `TestEachBraceMayStandForTheWidestStructInAList`.

**What it costs.** One count of a byte over the body, for tables that have such structs. Most of that request's writes now get 429, as they do for a flat table.
