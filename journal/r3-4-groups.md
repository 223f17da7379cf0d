# The number of groups

**Problem.** At 100× four holders collapsed and sixteen did not ([the trial](r3-4-separate-machines.md#four-groups-are-the-ceiling-at-100)). At 1× more groups only cost more.
These are three runs of each, side by side, with 48 nodes and cloud latency:

| groups | p99 of all tables | the catalog's CPU a write | its calls a second | the nodes' CPU a write | the bill |
| --- | --- | --- | --- | --- | --- |
| 4 | 63, 63 and 70 ms | 0.49–0.51 ms | 533–544 | 1.02–1.06 ms | $3,808–3,824 |
| 16 | 63, 64 and 66 ms | 0.70–0.71 ms | 1,187–1,212 | 1.14–1.17 ms | $3,846–3,858 |

| option | why, or why not |
| --- | --- |
| A constant of 16 | Every cluster would pay 42% more of the catalog's CPU, for no shorter wait. |
| Sixteen groups, and new tables get ids in only some | An idle group costs nothing, but a table never changes its group, so the tables that have grown hot could not be spread. Not built. |
| A holder joins its groups in one swap | It would suit every load. But one refused head would refuse them all, and it changes the swap, on which safety rests. Not built. |
| **`--groups`, stored in the catalog, and changed only by a restore** | It is one number and no new rule. The operator has to know beforehand, or stop the cluster. |

## What a second reading found

With 1, 3, 4 and 32 groups, real processes kept every promise through kills, a restart, a drain and a pause. Tickets never decrease across restores to other numbers
(`TestTablesSurviveKillsAndRestoresToOtherNumbersOfGroups`).

**A node that was frozen during the restore joined again with its old number,** which could have forked a table. The number was compared only at a start, and by the node that tends the store's markers.
Now every change of the view is made on condition of it.

Two things are left. A backup does not hold the number, so a restore without `--groups` gives four, and nodes with another are then refused. And `placement` spares members for four holders, however many there are.
