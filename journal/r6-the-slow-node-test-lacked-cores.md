# The test of slow nodes lacked cores

**Who found it.** CI. `TestASlowNodeLosesItsRoles` has failed now and then under the race detector, last with 14.5 s against a limit of 5 s.

**The cause.** The test runs three clusters at once, each with 300 writes a second. We traced each node's round trips while other work shared the machine.

| cores that the test could share | runs | result |
| --- | --- | --- |
| 32, 18, 12 | one each | It passed, in 2.0 to 3.5 s. The delayed node's ticks were 1 to 10 ms late. |
| 7, 6, 5 | one each | It failed. Writes piled up, healthy nodes' pings took 100 ms and more, and in two runs nodes were evicted. |

So it fails once its own load overloads the clusters. A delay of 40 ms is then far below the scatter of healthy round trips. The queue gave the test a weight of 8 cores, which is at that edge.

**What failed.** [The last entry](r5-a-slow-uploader-was-found-late.md) proposed to compare the quickest pings too. We built that: the least of 1.2 s, less the gap to the next, less three times the lower quartile of the ticks' lateness.

| simulated runs that go wrong, of 500 | without | with |
| --- | --- | --- |
| 3 nodes wait up to 20 ms for a CPU, and one that is 40 ms away is not slow after 4 s | 20 | 18 |
| 5 nodes wait up to 30 ms, likewise | 13 | 12 |
| two of 3 nodes wait up to 100 ms, none is far, and one is called slow | 3 | 10 |

On real processes it changed no verdict by more than 0.1 s while cores were enough, and the runs in the table's second row failed with it. It was taken out again.
Giving the test's session a larger share of a saturated machine did not help either.

We also raised its weight in the queue to 14 cores. Someone who had not written that change found that it made the test's conditions easier, and that the old test had not been shown to be wrong:
the evidence was one run at each size, none at 8, and the failure is a real one. So the weight is 8 again.

We then looked for CPU to save. Under the detector one cluster takes two cores, and no process stands out: 0.4 for each node, and 0.2 to 0.3 each for the store, the catalog and the test.
On six cores that other work shared, all nine subtests of three runs failed, and so did one subtest alone at a load average of over 300. Without the detector, one run on five shared cores passed, in 2.5 to 2.8 s.

**What was changed.** Nothing. The test can still fail on a crowded machine.

**Still open.** A slow node keeps its roles for over 5 s while all nodes are short of CPU. That is in the known issues.
