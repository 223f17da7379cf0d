# What was tried for the last listed stalls

None of these changes was kept. The machine was too crowded to time the peak day.

## Attempts that failed

**[An uploader that is short of CPU splits late.](r5-peak-day-faults.md#what-the-nodes-metrics-show)** The guess was that it counts only the bytes that it carries. We had it count those that it refuses too.
The simulator raised the load from 9 to 36 MB a second while the uploader was starved, lagged or had a slow store. All ten runs were the same to the millisecond with the change and without it.
An uploader counts bytes as they arrive, and refuses only beyond 48 MiB or when it is unfit, so the guess explains nothing there. The median wait was under 90 ms from the fourth second on in the six runs with one such node. The simulator does not bound a node's bytes a second, so the real run's cause is still unknown.

**[A crowd behind a proxy.](r5-impatient-crowds.md#not-solved)** We had the door count waiting connections, and not their addresses. One address's flood then counted as a crowd, and `TestOnlyManyAddressesThatGiveUpShortenTheKernelsQueue` failed.
The remedy for a crowd shortens the kernel's queue for everyone, so one client could keep all others out. Before its handshake, a proxy looks just like that client. An operator would have to name the proxy.

**A change to the tokens while the catalog stands still.** We gave its transaction 8 s in place of 2. With and without that, a new token got 201 across pauses of 1.5 and 2.3 s, and 504 across pauses of 3.5 s.
After 3 s of silence a node believes no answer until it has compared the catalog with the store, so a longer wait can't help.

## No fix is possible

**[A second lost disk while a member copies.](r5-a-copying-member-gave-up.md)** A member that may have forgotten its votes must give up its identity, and can't vote until it has its copy. Meanwhile two members vote, and the loss of either leaves no quorum.
Going on with one would be safe only if it were known to have every committed write, and that the other will never vote again. So some such time remains however soon a member is promoted. It could be shorter by the 6.5 s after which etcd repeats a lost announcement. That was not built.

## Checked, with no change

**[On a store that takes 6 s,](r5-slow-store.md#still-open) a repeat does succeed.** One node was killed and started with that latency, which took it 121 s. The repeat of an archived key got 504 after 14.6 s, and then 200 after 4.9 s. A new write took 2.3 s.
An engine's load took 26 s of its minute. That is one run, with a table of 21 rows.

**[Lookups that "timed out"](r5-lookups-measured.md#plain-lookups) need not have.** The benchmark records every failed probe as a wait of at least 10 s, so a p99 of 10,002 ms says only that over 1% failed.
A read that gets no place within 3 s is refused with 429, which fits that entry's guess. The run's own errors were not kept.

**[A table whose checkpoints lag](r5-peak-day-hour.md#what-stops-it-after-minutes) recovers in the simulator when the load falls.** With a tail of 400 writes and a store of 100 ms, 3,000 writes a second came for 10 s, and then 100.
In two seeds the backlog drained at about 800 a second, and no attempt took over 2.7 s. That model has no lookups and no bound on CPU. Overlapping checkpoints were not built.

## Tests on a crowded machine

These ran at load averages of 100 to 300 on 32 cores.

| test | what happened |
| --- | --- |
| the four tests of a full catalog, with the race detector | They passed, in one run with two clusters at a time. |
| `TestErasureLeavesNoRejectAnywhere` | It passed with four clusters on one shared core, after 29 to 37 s of 48. With the race detector there, all three kinds missed the deadline. Erasure counts epochs, and those of 400 ms then last far longer. |
| `TestASlowNodeLosesItsRoles`, with the race detector | Seven of nine runs failed. That is [the known stall](r6-the-slow-node-test-lacked-cores.md). |
| `TestCutInHalfUnderKafkaProducers` | This build and `143dcc3b` each failed three runs of three, with two clusters on one shared core. That is [the known backlog](r4-34-kafka-backlog-drained-one-by-one.md). |
