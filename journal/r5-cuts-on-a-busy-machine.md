# Cuts on a busy machine

`make test-cuts` stalled writers for 8 to 30 s because its clusters lacked CPU, and not because evictions were held back.
But the search found one rule that did hold an eviction back for too long, and that is mended.

## The problem

Beside other jobs, nearly every cut stalled other writers for 8 to 12 s, the two under Kafka producers for 26 and 30 s, and the test process ran out of its 20,000 files.

The wrong guess was that the rules for [a slow catalog](r5-slow-catalog.md) or [a crowded cluster](r5-crowded-clusters.md) kept the victims in the view.
In the run of 30 s the victim was out 20 s before it joined again, which is the cut's whole length. And in tests with two faults the second, which came after most clusters had ended, cost 1 to 2.3 s.

| one cluster of three, 100 writes a second, the holder cut off; one run each at a load average above 100 | `52f489f5` | now |
| --- | --- | --- |
| longest stall | 0.90 s | 0.76 s |
| CPU of nodes, catalog, store and generator, in about 24 s | 18.8 s | 22.7 s |
| calls to the catalog | 4,057 | 5,576 |
| PUTs | 4,663 | 5,311 |
| the generator's open files: before, at most, after | 29, 130, 29 | 29, 111, 29 |

The target ran 28 such clusters at once, which need about 26 cores. In a second failing run they got 8 to 9, and often waited for the disk.
Each write that waits has a socket, so the files rose by 1,100 a second. There is no leak.

## What the rules cost

Seconds until the eviction, and the longest wait of an acknowledged attempt. Three simulated nodes, the worst of five seeds.

| waits for a CPU; added to the catalog | the holder loses | `52f489f5` | now |
| --- | --- | --- | --- |
| none | its peers | 0.6, 0.6 | 0.7, 0.7 |
| none | the catalog | 0.9, 0.9 | 0.9, 0.9 |
| 300 ms; 300 ms | its peers | 2.0, 5.5 | 2.0, 6.3 |
| 500 ms; 500 ms | its peers | 2.5, 9.7 | 4.9, 9.9 |
| 500 ms; 500 ms | the catalog | 6.9, 11.7 | 7.3, 13.5 |
| none; 1.1 s | the catalog | not evicted in 40 s | over 15 s, and with the fix 6.8, 11.1 |

## The fix

While the catalog crawls, each round trip counts only 100 ms against a stuck peer, so a verdict took 25 to 40 of them.
Counting them in full again would evict healthy nodes, which are all stuck by turns then.
Now a peer that writes wait for also goes once it has had no answer for five times as long as the judge's own longest wait meanwhile.
On a disk whose delays scatter, that limit grows with the scatter: `slow-etcd-gets-nodes-evicted` still had no eviction, in one run.

## Still open

- From a round trip of 1.3 s, a node that loses the catalog can still hold the others for over 15 s.
- A write that waits for a stamp now also waits for [its confirmation](r5-histories.md), which is one more call to the catalog. Kafka batches that overtake each other make anchors, and so wait for both.
  With the catalog 150 ms away and the store 50 ms, a retried batch took about 455 ms where it had taken 310, and a cut stalled producers for 4.1 s and not 1.6.
  So [a backlog that drains one batch at a time](r4-34-kafka-backlog-drained-one-by-one.md) passes 15 s sooner than before.
- In the same seconds of the second failing run, Kafka records in `mixed-history-classic-turns` waited 16 s beside a node whose links flapped. Its logs were not kept.
  In the simulator such a node is evicted within 8 s in as many runs as at `52f489f5`. But with waits of 500 ms for a CPU the longest write takes 9.8 s, where it took 7.5.
