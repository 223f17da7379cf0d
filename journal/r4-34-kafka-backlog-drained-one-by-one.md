# A Kafka producer's backlog drained one write at a time

**How it showed.** CI found it [on a crowded host](r4-35-crowded-host.md). After a pause or a cut, producers on healthy nodes waited over 15 s, which breaks promise 4.

**The cause.** When one batch of a stream goes to a node that has failed, the later ones wait for it at the holder, and after 2 s each is answered with `REQUEST_TIMED_OUT`.
The benchmark's producers then retry them one by one, oldest first. The record of attempts showed that each retry took as long as a new write: 250 to 450 ms on the starved cluster,
in streams that had a new batch about every 130 ms. So the wait grew for as long as the load lasted. There were three reasons:

1. Most of those batches had already landed, together with the missing one. Yet a retry was uploaded, judged by the holder and stamped, only to be found a repeat.
2. A connection on which a batch had timed out turned away later batches of that stream, as if the earlier had failed. So about a fifth of them were not there to land when the gap closed.
3. A waiting batch was given up after 10 s. A producer that was so far behind had to write every batch again.

Profiles of the nodes showed no one place that wasted CPU. The stamps and the version log only made each of those writes slower.

**The fix.**

1. A node remembers a write whose producer has been told of an error, and gives a retry of the same batch the outcome of that write (`internal/server/kafka/untold.go`).
2. A batch that only ran out of time turns away no later one, unless that follows it directly on its connection.
3. A batch that may follow a gap was kept for 20 s. That was undone: see below.

The benchmark and the tests are unchanged. These are the longest waits of other writers, in seconds, one for each run, while all three parts were in:

| fault, and all that the cluster and the load had | before | after |
| --- | --- | --- |
| the holder is paused; two cores, race detector | 28.7, 28.4, 30.0 | 11.5, 14.1, 13.5, 15.3, 15.3, 12.9 |
| a cut in half; one core, shared with four busy loops | 17.6, 17.1, 14.4 | 4.9, 4.9 |
| the same, with six loops | 29.1, 25.8 | 13.2, 15.0 |
| the holder is cut off; one core, six loops | 20.6, 16.7 | 7.5, 3.6 |

**The tests.** `TestARetryGetsTheOutcomeOfTheWriteThatTimedOut` and `TestABatchIsNotTurnedAwayBecauseAnEarlierOneRanOutOfTime`.

**The cost.** Up to 8 MiB on each node. A retry that joins a write ends with that write, so it may time out sooner than it would have.
No format or protocol has changed.

**A tester found three new stalls in this fix,** and all are gone.

- A retry that joined a write was released as a failed one, which for a paced client sleeps 400 ms in its connection's reader. A producer waited 33 s. Now it is withdrawn without a wait. (`paced-kafka-retries-sleep-one-by-one`, among the long cases)
  Another tester found the same for a retry that had landed in the table's predecessor, which is now withdrawn too. That took 47 to 49 s, and now 9 to 27 s in two runs.
  **The rest is open:** each batch of a paced client waits 0.3 to 0.7 s for its turn behind that client's large bodies, in the connection's reader. (`paced-kafka-retries-sleep-after-a-rotation`, which is expected to fail)
- Large batches that waited 20 s filled their node's room, and kept the missing one out for that long. Small ones held a paced client's allowance, and so kept its loader out. The third part is therefore undone, and a producer that is over 10 s behind still has to write each batch again. (`waiting-kafka-batches-keep-the-missing-one-out` and `a-waiting-kafka-batch-keeps-a-loader-out`, among the long cases)

**What is left.** A batch that went only to the failed node still costs its producer one whole write, and the benchmark's producers send a quarter or more of their batches to that node for as long as it is paused.
Where a write takes about half a second they still fall behind, as the first row shows. That cluster has no CPU to spare even before the fault. Spacing packs 25 ms apart halved their number but gained little (10.3 and 13.1 s), and was not kept.
