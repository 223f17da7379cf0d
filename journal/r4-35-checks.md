# The checks against the promises in round 4

Before each landing, someone who wrote none of the fixes checks the system against [the saved list of promises](../test/independent/promises.md), with every part a process of its own.
This entry records each such check. All ran on one shared machine of 32 cores.

## Check 1: `73d3b9e`, before any fix

This commit is `08d015a` with format 4 declared and not yet used. The machine was busy, with load averages between 19 and 125.

**The [independent scenarios](../test/independent/README.md): all 59 passed.** The longest delay was 10.3 s, in `sluggish-catalog`, and the next was 5.0 s.

**The mixed history: each of six new seeds broke a promise.** Each run had 90 s of load, and none used `IGNORE`.
No acknowledged write was lost, no chain forked, and no read was stale.

| seed | case | turns | nodes | broken |
| --- | --- | --- | --- | --- |
| 41001 | `shared-turns` | shared | 3 | P63 |
| 41002 | `classic-turns` | classic | 5 | P7, P63 |
| 41003 | `default-settings` | shared | 5 | P63 |
| 41004 | `long-faults` | classic | 5 | P7, P63 |
| 41005 | `long-faults` | shared | 5 | P7 |
| 41006 | `classic-turns` | classic | 3 | P5, P7, P31 |

The four cases also ran on their usual seed, 1, and broke P1, P5, P7 and P63. Every finding looks like a bug that has a [case](../test/cases/README.md).
They were matched by what the clients saw, and were not traced in the code.

| promise | what happened | its case |
| --- | --- | --- |
| P1 | A keyed write that was sent again after its table's name had passed on landed in both tables. | `retried-write-lands-in-two-tables` |
| P31 | A follower of a table with retention missed a write, and got no error. Meanwhile its node's links were cut, and the catalog was paused. | `follower-misses-rows-when-its-node-stalls` |
| P7 | An engine's append, delete or update got 409 because a column was altered meanwhile. | `append-beside-an-alter-gets-a-conflict`, which tries only the append |
| P63 | PyIceberg refused its own delete, because another delete had come since it loaded the table. | `pyiceberg-delete-gets-a-conflict` |
| P5 | kafka-python's records waited over 15 s. With seed 41006 they waited 18.4 s, for the whole of a node's pause, although its requests time out after 5 s. | `kafka-paused-node-holds-producers`, which tries only Java and librdkafka; or `kafka-producer-waits-for-the-one-node-it-knows` |

**The 177 cases:** 173 showed their bugs, and none failed to be played. The two `holds-` cases held.
`kafka-acks1-producer-stuck-after-node-cut` missed its bug, which depends on timing.
`mixed-history-checker-catches-forgeries` failed through a fault of its own, and [was corrected](2-changed-tests.md#round-4).
A second run of all of them, on `aa8cb6c` at load averages above 100, had no failure. That time only `flapping-nodes-stop-all-writes` missed its bug.

**Not checked.**

- These 21 promises have no check under load and faults, though single cases touch some of them: P13, P42, P46 to P48, P60, P65, P66, P69, P70, P82, P83, P87, P90, P96 to P100, P103 and P105.
- The mixed history still lacks restores, full and damaged disks, an old store, wrong clocks, late and slow repeats, changed retention rules, producers without idempotence, kafkajs,
  Spark's and DuckDB's statements, and the erasure of bytes. Only the cases for known bugs try those, one fault at a time.
- With seed 41002 the table `trimmed` was not judged.
- Power cuts, slow links, and any store or etcd but the bundled ones, apart from the cases that run a stock etcd.
