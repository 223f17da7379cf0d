# A catch-up reads only what has changed

## The problem

No write is acknowledged until a new uploader's version log has caught up, and every election in etcd made all uploaders do that. A catch-up read the newest record of every table.
With 10,000 tables that took 0.7 to 2.6 s on a crowded machine, although the log was only a moment behind.

## The options

| | |
| --- | --- |
| Start the watch at the logged revision | A prototype did, and gave 0.5 to 0.65 s for an uploader's restart, from 0.7 to 2.2. But the log then gets all of a long backlog without a gap, the records of tables that were erased since, and old histories' events. Each needs a rule. |
| **Let those revisions say only which tables to read** | The catch-up is the same as before, on fewer tables. If etcd has compacted them, or anything fails, all are read. |

etcd serves a watch of past revisions only ten times a second, so up to 504 tables are simply read.

## What it gains

Six nodes in three zones had 10,000 tables, 5,000 writes a second and S3's latency, on 16 quiet cores. The two builds ran side by side, twice. The newer also had [the quicker verdicts](r7-verdicts-scale-with-the-lag.md).

| longest stall of other writers, in ms | `deb9ec81` | `43e88c40` |
| --- | --- | --- |
| the uploader drains | 655, 591 | 386, 571 |
| it is killed | 388, 430, 502, 365 | 424, 361, 362, 401 |
| it is silent | 523, 440 | 495, 441 |
| the holder is silent | 806, 852 | 837, 844 |
| a zone is silent | 955, 3,572, 933, 986 | 853, 2,447, 956, 1,061 |
| answers of 429 | 1,158, 0 | 0, 0 |

**So on a quiet machine the gain is within the scatter.** We had expected far more. But there the old build stalled for only 0.4 s when its uploader was killed, so its reading cannot have held writes up for long.
The new build's 24 catch-ups took 6 to 1,067 ms, and half of them over 230. We did not record which of those read all tables. The one slow zone of each build probably had etcd's leader, and misses the target of 2 s.
In `TestACatchUpReadsOnlyTheTablesThatHaveChangedWhileEtcdRemembersWhich`, 3,000 tables take four calls in place of about 50.
