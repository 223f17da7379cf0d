# A holder that is short of CPU

**Problem.** A node that is far from its peers gives its roles away, but waiting for a CPU did not count, since that may come with the role. So a holder on a crowded host slowed every write of its group for good.

**The rule.** A node is starved once its ticks have been four times as late as a third of its peers', and 20 ms more, for 2 s, while it got less than a core. It then calls itself unfit for a minute, which moves turns and uploads as before.
None begins that within 20 s of another, so a role that starves each node in turn moves three times a minute at most.

Five nodes took 5,000 writes a second on one table, on S3 latency and a shared machine. One was frozen for 90 ms in every 103. Each row is one run, and gives the range of its last three intervals of 5 s, in ms.

| starved | | p50 | p99 |
| --- | --- | --- | --- |
| the holder | before | 229 to 301 | 549 to 639 |
| | after | 88 to 95 | 848 to 942 |
| the uploader | before | 187 to 209 | 404 to 416 |
| | after | 87 to 92 | 881 to 926 |
| a node without a role | before | 97 to 98 | 1,020 to 1,106 |

Those runs had the rule's first form (see below). The final one, on a busier machine, took the holder's p50 from 1,507 back to between 117 and 157.

**So most writes are as quick as ever, but p99 gets worse.** It is that of the starved node's own clients, a fifth of all, who now wait as on any starved node without a role.
Two thirds of that wait is in the commit, and we have not found why.

## What failed

- **Each node's refusal of writes as it starts counted as the beginning of a rest,** so none could rest in a cluster's first 20 s.
- **At first a node rested however many cores it got.** At 150,000 and 200,000 writes a second on one table, the turn then ended up on the table's owner in two runs of four, and in a third all writes stood still for about 5 s.
  Neither was seen in six runs without rests. We did not log the handovers, so the cause is inferred. A node that uses a core or more now keeps its roles.

**Left:** a holder that fills all of its own cores, or has only one, never passes the turn on. That needs a handover which does not load the whole tail, and a successor that is not the owner.
