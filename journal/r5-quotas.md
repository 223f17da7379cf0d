# A token's quota, and a nearly full store

## The problem

Admission shares out what is short on one node now. It set no bound on what a token writes over time, so any token could fill the bundled store and stop all writes
(`a-write-token-fills-the-store`). A quota must hold for the whole cluster, within a factor of two over 10 s, and add no wait to a write.

## Options

Only the last was built.

| option | why, or why not |
| --- | --- |
| Each node allows an equal part | A depot uses one node, and would get a 48th of its quota. |
| One node owns each token's bucket, and lends from it | A hop in front of a write, and an owner to replace when it dies. |
| Every node tells all others of all use, every second | With a million tokens that is more traffic than the writes. |
| **Every node has the whole bucket, and reports a token's use once it matters** | Use matters from 2 s of the quota, divided by the number of nodes. What stays below that for 10 s is never told, which is at most a fifth of the quota. |

A bucket is one time: when the quota will have caught up. It may go into debt, or a write larger than the bucket could never pass.

## Figures

`TestAQuotaHoldsForTheWholeCluster` gives these, in simulated time and with no delay between nodes. The cost for each write, and the effect on other clients' waits, were not measured.

| nodes used, of all | load, in quotas | taken in the first 10 s | in each later 10 s |
| --- | --- | --- | --- |
| 1 of 1, 3 or 48 | 50 | 1.50 | 1.00 |
| 3 of 3 | 50 | 1.63 | 1.00 |
| 48 of 48 | 50 | 1.69 | 1.00 |
| 1 or 48 of 48 | 0.95 | all | all |
| 48 of 48 | 0.1 | all, with no message | the same |

## Kafka

A producer without retries, or with `acks=0`, drops what is refused. So a request waits and is then always taken. It waits for at most half of its timeout, since one that
timed out would be sent again, and might land twice. That lets a producer exceed a quota which is tiny beside its requests. The answer's `throttle_time_ms` asks it to pause too.

## A nearly full store

The bundled store now says in each answer how much room it has. Below 1 GiB, each node counts what each token writes, and refuses one that has passed its share of that room.
The share shrinks with the room, so the heaviest go first, and no node needs to rank them. It is a quarter because a write is stored more than once: in packs, and again in a table's files.
Many light tokens together can still fill the store. S3 has no end, and other stores do not tell theirs.
