# Everything is killed at once

Writes flow again about 4 s after all parts are started. The longest wait is 7 to 8 s, which misses the target of 5. Both figures are from before a start had to replay packs.

## The problem

48 nodes at 3,000 writes a second were killed with the catalog and the store, after minutes of load. Writers then stalled for 12, 20 and 22 s.

```sh
turntable bench --nodes 48 --cloud --store-profile s3 --warmup 100s --faults kill-all
```

## Changes

| cause | change | by itself |
| --- | --- | --- |
| Each node waited 2 s for the old members to record a marker. | It stops once another process answers at every member's address. A closed port does not count: a node on a copy of the store may be behind a firewall. | At a tenth of the load, on a busy machine, 6.3 s became 4.8 and 3.8. That includes the benchmark's starting the parts closer together. |
| The bundled store read its whole log, here 2.3 GB. | It reads only the headers, but for the last segment. | Not measured. It now serves before the catalog does. |
| The nodes joined one by one. | [They join together](r5-crowded-clusters.md), and after a restart without first racing. | Not racing had 47 nodes join within 0.8 s. The last took 2.7 s, against 2.0 and 2.3 before. It did not shorten the longest wait. |

## Results

On a quiet machine of 32 cores the longest waits were 7.2 and 7.1 s, and after the last change and other work on the write path 8.0 and 17.3 s.
In that worst run 46 nodes had joined after 5.5 s, and 26 s later nearly all began to refuse within one second. The host withheld 19 s of CPU in that run, against 2 to 5 in the others.
That looks like a pause of the machine, but was not shown to be one.

| seconds after the start, in the run of 8.0 s | |
| --- | --- |
| 1.4 | the store serves |
| 1.9 | the catalog serves |
| 2.9 | the first node has compared the two, and joins |
| 3.7 | 47 nodes have joined |
| about 4 | writes are acknowledged |
| 8.0 | the backlog is gone, at up to 10,000 writes a second |

## With the replay

Every starting node read the last packs, although only one replays them. Now the one with the lowest address gets a head start of 3 s, once all members are known to have ended.
With six nodes, 500 writes a second and a load average above 200, that read took 1.0 s in place of 2 to 3, and the longest wait was 6.1 s in place of 7.1. That is one run each, after 20 s of load.
After 60 s of load, and without the head start, it was 11.5 s. 48 nodes have not been measured with the replay.
The head start now goes to whichever node first asks the catalog for it, which also covers an outage, and a lowest address that stays away.

## Still open

- Half of the wait is the backlog. The benchmark's clients retry in no order, so an old write may be the last to land.
- At half the load on 16 cores that other work kept full, the catalog was swamped by reads of tails and did not recover in 80 s. A fresh cluster failed likewise there. On five cores of its own it did not.
- Nodes that come back at new addresses, as pods do, still wait for the old members. That was not measured.
