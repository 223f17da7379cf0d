# A second attack on the fixes for stalls and for the Kafka door

Someone who had not written them read the fixes for [membership](r4-34-attack-on-membership.md), [full catalogs](r4-34-tails-filled-the-catalog.md), [long tails](r4-34-long-tail-on-a-slow-catalog.md)
and [hanging up on producers](r4-29-kafka-hang-up-doubled-records.md), and ran variants of their tests. No record was lost or doubled.

| what was tried | result |
| --- | --- |
| A crowded catalog with default epochs, and with a restart | [It recovered too slowly](r4-34-crowded-catalog-was-slow-to-recover.md), which is fixed. |
| Under classic turns, a node that cannot load a long tail | It was unfit but said that it was ready, though no other holder commits its writes. It now refuses writes for 10 s, [as for other reads](r4-34-classic-node-without-its-reads.md), which sends its other tables' clients elsewhere too. `TestUnderClassicTurnsANodeThatCannotLoadALongTailRefusesWrites` shows it. |
| Drawn scripts of four new kinds: links that break after everyone has been evicted, a node that flaps beside lasting faults, faults under a load that makes long tails, and one fault that keeps coming back | Nothing failed in 1,050 scripts. They were not kept. |
| Five kinds of Kafka producer through 14 restarts of one or two nodes of three | Every record landed once, at most 5.3 s late. Only producers without idempotence, which had retried, were out of order. |
| The case `probation-never-ends-on-a-stuttering-catalog` | The first attack's fix covers it, so it is no longer expected to fail. |

The cases `bare-repeat-lands-in-the-next-table` and `bare-retry-after-a-drop-lands-in-two-tables` show one bug, and both stay. Only the first has a rename under a sequence, and only the second another node and an undrop.
Refusing such a repeat would also refuse a sender that starts again with a new table, which is promised to know none of the old one's names.
