# The tests failed on a crowded host

**How it showed.** `make test RACE=true` failed twice on a virtual machine of 32 cores, of which the host was taking 35 to 45% away. The load average was 110 to 160, where it had been about 75.
Tests in `test/faults`, `test/operating` and `test/storefaults` missed their deadlines. Both times that included the two of Kafka producers under faults, `TestASlowNodeLosesItsRoles`,
`TestPromisesHoldWhileTheStoreFails` and two tests of a full catalog. The Kafka and catalog tests passed when four ran at a time.

**The cause** has two parts. The Makefile chose how many clusters run at once by the cores that the machine shows, and not by those that it gets.
And [this round's fixes cost CPU](r4-35-costs.md). This is `TestKafkaProducersWhileTheHolderIsPaused` under the race detector, with all its processes on two cores, in one run each:

| build | CPU time | longest wait of another writer |
| --- | --- | --- |
| `2ad277b8` | 69 s | 13.6 s |
| `5ad0b924`, with the version log | 78 s | 18.6 s |
| `c39d3547` | 82 s | 20.2 s |

On one core all three builds fail it.

**What changed.** The Makefile reads the stolen time from `/proc/stat`, and runs fewer packages at once if it is over a fifth. That makes [the suite weaker on such a host](2-changed-tests.md#round-4), and slower.

**The race detector's page faults** were a third cause. In a profile of `TestOneOfSeveralUploadersKilled` they took 28% of all CPU time, half of it in waiting for other cores to flush their address caches, which is slow on such a host.
For each allocation over 64 KiB the detector mapped its record of that memory anew. With `clear_shadow_mmap_threshold` in `GORACE` it clears that in place, and page faults take 4%.

**The Kafka producers' wait** was [traced later, and mostly fixed](r4-34-kafka-backlog-drained-one-by-one.md).

On the same host, at a load of 85 to 115 and without the race detector, CI's side-by-side stage failed `TestCutTheHolderOffUnderKafkaProducers` (16.5 s against 15) and `TestCutInHalfUnderKafkaProducers` (16.0 s).
In three more runs of each they waited 2.2 to 12.6 s, and 1.9 to 10.3 s at `5ad0b924`. The benchmark's producers retry one batch at a time, so a backlog drains by one write's wait for each batch, and the stamps have made that longer.
That stage also failed `TestManyDeletes`, whose neighbour got only 429. Its 48 searches need about 20 s of CPU together, take turns at what is idle, and so all end at about the same time. With under four idle cores none had ended when the test stopped after 5 s.
The depots, which the test is about, were served throughout. [The test now waits](2-changed-tests.md#round-4) for that answer.
Running fewer targets at once was proposed. An independent reading refused it, because it would hide a broken promise 4 and fix nothing. So CI can still fail on such a host.

**After those changes** and [those for a full catalog](r4-35-full-catalog-on-a-starved-machine.md), `make test RACE=true` took 16 minutes on a host that took 10 to 15% away, with other tests' clusters beside it and a load of up to 130.
Two tests still failed. One was `TestASlowNodeLosesItsRoles`, which led to [one more fix](r4-34-crowded-node-stayed-on-one-core.md). The other was `TestPromisesHoldWhileTheStoreFails`, whose nodes got no answers through
the test's proxy for over 15 s after the fault. Its writes had waited up to a second even before the fault, so the cause is probably the lack of CPU, but that was not shown. The side-by-side stage missed no deadline.
