# A second region

## The problem

A cluster was lost with its bucket's region. The target is to write elsewhere within 15 minutes, with at most the last minute to send again, for $0.02 a million writes.

A bucket's own replication copies in no order. In a trial with a median lag of 3 s and a p99 of 19 s, a restore lacked 5,025 of 119,798 writes, in holes that reached back over 40 s. It took 154 s, and named about 8,400 losses.
An ordered copy lost exactly its lag, and sending again mended all of it. So the copy must be a consistent cut.

## The options

Only the last was built. The others were ruled out by the measured requests and bytes of the cluster itself, at Amazon's list prices.

| | why not |
| --- | --- |
| Let the bucket replicate, have markers name the objects since the last, and watch for the newest marker that is whole | Every PUT is made again, and every byte sent: each hedged copy of each pack, and the version log. At 10,000 writes a second that is nine times the budget, as shown below. It also needs replication of three pack stores, a change to the nodes, and a restore that replays every pack of the last 50 minutes. |
| Copy the same objects ourselves, in order | The same bill, and a GET for each. After a long stop it has to find out which deleted objects it no longer needs. |
| Copy only checkpoints | Among 10,000 tables a quiet one has its checkpoint after up to 35 minutes. Making them all every 30 s would be some 1,000 PUTs a second. |
| **Read what has landed from the catalog, and copy manifests' objects and bundles of the tails** | It sends each landed write once, compressed. A busy table's rows mostly have their checkpoint before the next cut, and never go into a bundle. After any stop it needs only what the tables need now. |

## Decisions within that

- **One head, changed by a conditional PUT.** Cuts with names of their own would need no condition, but two mirrors' cuts then have no order, and neither may delete anything. With one head, a promotion is just its last change. A store that ignores `If-Match` is refused.
- **Each cut has a whole index,** and not a log of changes. It took 5 bytes a write at 10,000 writes a second, so a log with its snapshots was not worth having.
- **Garbage goes by the first region's rule,** of closed epochs. So a delete is right whenever it arrives, and finality needs no clock. The lease only keeps a woken mirror from adding garbage. It is checked at each write to the socket, since a process can be paused between any earlier check and that.
- **A slow table falls behind alone.** Its copying goes on across rounds. Reading it afresh in each round would never end for a table whose files take longer than a round.
- **Bundles are sorted by how busy their tables are.** A bundle lives until its quietest table's checkpoint, and a promotion reads all that live.
- **A promotion unpacks bundles into real packs, with their part of the version log.** Handing the restore only a backup would have been less work, but the store alone would then lack the tails until nodes had logged them.
  The restore is told that the bytes are checked. Otherwise it makes a GET for each write of each tail.
- **Tokens are copied once, and then the settings log.** Reading a million of them for each cut would stall the catalog.
- **Retention rules are off after a promotion,** as after any restore, since one may have been lifted after the cut.
- **A writer's time to keep stands still in an outage.** By the calendar, five minutes of writes would be gone before a promotion that takes ten.

## What it takes

`go run ./test/regionload` puts 80 ms between the mirror and its store, and both stores have S3's latency. The load is the peak day's writes, to 10,000 tables, without readers or depots' tokens.

**A third of the peak day,** at which the targets are set, ran once at `fea88877`, on 32 cores of which the host withheld 0.1%. The benchmark's check passed.

```sh
TMPDIR=/dev/shm go run ./test/regionload -bench-cores 0-27 -mirror-cores 28-31 -first-copy 100s -off 15s -- --peak-day --scale 0.33 \
  --depot-tokens=false --probes= --followers 0 --plain-rate 0 --node-cores 6 --cloud --store-profile s3 --age 20m
```

| | 33,000 writes a second, aged 20 minutes |
| --- | --- |
| lag at p50, p99 | 5.9, 14.5 s |
| the first copy; catching up after 15 s away | 92 s for about 12 GB; 11, 12, 11 s |
| PUTs and listings a second; GETs | 34.9; 140 |
| bytes a write | 723, of which data files are 400, indexes 141 and manifests 110 |
| the mirror's process | 0.30 cores, 652 MiB |
| **a million writes** | **$0.0214, which misses $0.02:** 0.0145 for traffic, 0.0053 for PUTs and 0.0017 for GETs |
| the same by replication | $0.103: 271 PUTs a second, and 3,107 bytes a write |
| the promotion; the first write after its start | 43 s; 50 s |
| each second's p99 for writers, median / mean in ms, with the mirror | 106 / 111, 112 / 112, 111 / 127, 112 / 113 |
| the same in the spells between those, without it | 108 / 125, 107 / 110, 112 / 111 |

Two runs at lower rates had a shared machine of 32 cores with a load average of about 100, so only their counts can be trusted. Each column is one run.

| | 2,000 writes a second, aged 30 minutes | 10,000 a second, new |
| --- | --- | --- |
| lag at p50, p99 | 5.0, 7.8 s | 5.2, 8.2 s |
| the first copy | 45 s for 1.1 GB | 17 s |
| PUTs and listings a second; GETs | 7.9; 100 | 13.3; 102 |
| bytes a write | 1,043 | 568 |
| **a million writes** | **$0.060** | **$0.022** |
| the same by replication | not counted | $0.19: 240 PUTs a second, and 3,398 bytes a write |
| the promotion; the first write after its start | 46 s; 53 s | 30 s; 34 s |

Of the 568 bytes, data files were 276, manifests with their history and names 102, compacted history and names 71, and bundles 93. So most of the traffic is the archive, of which compaction writes each row again.

## What failed

- The first drill could not promote at all: a store with a marker and no note of its format looks like the first release's.
- A mirror whose store was emptied under it waited for its lease for ever, and one that lost `mirror-open` never put it back. We had taken the bundled store's refusal for `ErrWrongStore`, which it is not.
- A kept write to a table that was made after the cut got `table_erased`, even once the table had been made again. The new cluster can't tell an id that it never knew from one that it has forgotten. The writers can, since no table is erased within 60 epochs of a write.
- The lag of a first copy began at zero, which looked like a current copy. It now begins at the cluster's age.
- `resend_from` could be later than a lost write. A mirror dated its first cut before it had compared its clock with the store's. And a catalog that the cluster had left, or that had forgotten swaps while the mirror slept, looked like an idle cluster's. A cut now compares a catalog that stands still with the store. The markers alone missed the forgotten swaps.
- The writers judged a key's age by the highest epoch that they had heard of. That is too high on a cluster from an old copy, and too low for a write after a quiet hour. Both held back writes that were lost.
- A lost table's writes went to whichever table had its name, even the one that it had replaced. They now go only to one with a higher id.

## Not tried

Real regions and real S3, where one connection's rate and the cost of TLS are not ours to choose. A million tokens. Leaving out the middle generations of compaction, which would save perhaps a third of the traffic, and need a manifest of the mirror's own.

## Repeats that no rule can recognize

- **Kafka records that an application produces anew** have a new producer id or new sequence numbers. A node gets the same requests for records that are truly new and have the same values, which it must take.
- **A delete that the copy lacks** is refused under its old generation, so its repeat is a new delete. Which of the writes that are sent again came before the first one was known only to the lost region.

Both are among the README's known issues.
