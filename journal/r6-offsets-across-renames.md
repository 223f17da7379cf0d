# Offsets changed, or were used again, around renames and moves

**Found by** the independent test of Kafka's clients, and by the record of all clients.

| what was seen | the cause | the fix |
| --- | --- | --- |
| A topic that followed its table's rename, or was deleted and defined again, gave all records again. | A move compared names, and always raised the shift. | It does so only if other tables have given out offsets that the next one has too. |
| A table that was renamed and renamed back had other records at old offsets. | It jumped only past the other table's offsets. | It also jumps past its own. |
| A repeat was told its record's offset under another name, or -1. librdkafka counts up from that, and told records 0, 1 and 2. | The lookup used the former table's present jumps, and guessed the topic's shift. | It takes the jumps from the first rename after the write. A topic remembers its shift for each table that it has left. An unknown offset is -2<sup>40</sup>. |
| An evolving topic's end fell to 0 while its table was dropped, which ended Spark's streams. | It answered as if it had never had a record. | It answers with the name's free offset. |
| By reading: a deleted topic's shift was forgotten once 10,000 others needed the room. | | The topic that takes its room keeps that shift as a floor for new topics. |

The third may be the history with wrong offsets in [the last checks](r5-final-checks.md#what-was-found). That run was not played again.
`DUPLICATE_SEQUENCE_NUMBER` for an unknown offset was not tried: a success needs no client to know that code.

**The tests** are in `test/kafka/jumps_test.go`, with the cases `kafka-topic-that-follows-a-rename-renumbers-its-records`, `renaming-a-table-and-back-reuses-its-offsets`,
`a-repeat-across-a-swap-is-told-another-offset` and `kafka-repeat-after-a-rotation-is-told-other-records-offsets`.

**The cost.** A repeat in a table whose offsets have jumped reads the history since its first try, up to a million writes. A move reads up to 16 former tables' heads.

**What stays.** A forgotten topic whose name a table could have leads to that table with no shift.
