# Where write names live

**Problem.** A repeat must be recognised on any node, atomically with the swap. So the names of landed writes must be somewhere that the swap can check.

| option | for | against |
| --- | --- | --- |
| A catalog key for each name, compared and put in the swap | Simple: no node needs to remember anything. | etcd allows 128 operations in a transaction, so a swap carries at most 120 writes. Something must expire the keys, and producers' sequences must be kept for ever. |
| **Packed into the version record**, and checked in the holder's memory | One key a swap, however many writes. The names leave the catalog with their record, into [sorted runs](4-archived-names.md). | A new holder must load an index of them before its first swap. |

Names were packed from the start. A swap compares the table's head, so a check made in memory against that head is already atomic (`internal/commit/ledger.go`).
We built the other side afterwards, to see what it would have cost: commit `2d0a74e` with `TURNTABLE_EXPERIMENT_NAME_KEYS=1`. It is not quite the real thing. Nothing expires the keys, which flatters it;
and the packed names are still written beside them, which does not.

`turntable bench --nodes 48 --cloud --single-table --rate … --duration 8s --warmup 2s --give-up 8s` on an otherwise idle 32-core virtual machine, three alternating runs each. Times are in ms.
That commit is older than [the work on CPU](3-wake-ups.md).

| | packed, 6,000/s | keys, 6,000/s | packed, 10,000/s | keys, 10,000/s |
| --- | --- | --- | --- | --- |
| p50 | 47, 47, 47 | 57, 55, 49 | 365, 62, 60 | 2,107, 1,517, 2,020 |
| p99 | 128, 124, 117 | 132, 134, 120 | 1,476, 188, 179 | 8,110, 7,832, 8,004 |
| writes/s | all | all | all | **6,522, 7,020, 6,706** |
| writes given up on | 0 | 0 | 0 | 702, 250, 247 |
| versions/s | 94 to 96 | 74 to 87 | 52 to 67 | 55 to 59 |
| the catalog's CPU a write | 0.27 to 0.28 | 0.29 to 0.32 | 0.13 to 0.15 | 0.26 to 0.28 |
| the catalog's size after 10 s, MiB | 15 | 21 | 20 to 21 | 22 to 23, for two thirds of the writes |

In the first packed run at 10,000/s even the floor's median was 252 ms, against 36 in the others, and 1,748 tries got a 429. We did not find out why.

**Wrong guess.** A trial of etcd alone had suggested that packing would be over ten times faster. Up to 6,000 writes/s it hardly matters: keys cost 3 to 10 ms at the median, and under a fifth more of the catalog's CPU.

**What decides it** is the ceiling and the growth. At 120 writes a swap and 55 to 59 swaps a second, one table stops near 7,000 writes/s, short of the target of 10,000. And the keys took about 95 bytes each:
at the Harrowgate load that would be about 1 GB an hour, until something deleted them as fast as they came.

**The price** is the index. Moving a turn means loading the tail's names and the archive's filters, which is why a guest [loads before it claims](3-shared-turns.md#turns-piling-up), and why a holder's death costs [a stall](3-stalls.md).
