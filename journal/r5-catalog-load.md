# What the catalog pays for

## The problem

The peak day's burst must leave the catalog half idle. The plan was one record for each swap, since etcd pays for each table in it.
**That was not built.** Profiles of the leader showed other costs first. Each is one run of 15 s on a shared machine.

| share of the leader's CPU | 10×, six nodes, no readers | a fifth of the peak day, four nodes |
| --- | --- | --- |
| putting keys | 10% | 4% |
| all that the loop which applies swaps does | 20% | 10% |
| handling calls, which is mostly reads | 23% | 41% |
| … of which walking the index | 5% | 20% |
| compaction | 7% | 4% |

In the second run a swap took 3.4 ms inside etcd, and a put of one key 2.5. Then the whole peak day ran on separate machines, with only changes 1 and 4 below.
It reached 62,000 writes a second, while the leader sent 125 MB a second: every node fetched nearly every record.

## Method

[catalogload](../test/catalogload/main.go) sends three real members the calls of twelve nodes, through the real client, and checks each lookup's head and length.
A *commit* lasts from a durable pack to its swap's answer, with 5 ms of imitated latency. Runs alternated on 32 cores, with eight for each member, and measured 11 to 14 s.
So they lack the long tails of quiet tables, which take 50 minutes to build up. The burst has four watchers, where the real cluster turned out to have twelve.

## The roofline

By estimate, a write's record can't have fewer than 30 bytes: a digest, a checksum, half of a random key, and some small numbers. In the burst that is 6 MB a second
for each of twelve readers, four watchers and one checkpoint, or 100 in all. A commit needs the 5 ms, 2.5 in etcd, and about 3 behind the swap before it.

## The changes

1. **One call for all of a node's readers.** Each table had up to four calls at once. Each brought the same new records, and walked the whole tail to find the head.
   A slower catalog made the answers larger, so a delay fed itself. Now a table is in one call at a time. By arithmetic that adds 2.5 ms to a busy table's reads.
2. **Writes by column,** with their keys compressed. In a record of 800 a write takes 36 bytes in place of 82, as long to encode, and half as long to decode. In a record of 24 it takes 39 in place of 77, and half as long again to encode.
3. **Heavy reads go to the members that don't lead.**
4. **A compaction waits until the catalog has doubled,** unless that is small or short of room. Each passes over all keys, however few it frees.
5. **Trims avoid the start of a compaction.** etcd then passes over its index, and hardly lets go of the lock. In a trace, swaps took 60 to 180 ms during that pass, and mostly 15 to 30 with trims held back.

| the burst: 200,000 writes and 5,000 lookups a second | leader's cores | a follower's | MB/s to nodes | commit p50, ms | commit p99 | read p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.9, 4.9, 5.0 | 0.8–1.1 | 661–746 | 148, 106, 106 | 4,600, 1,708, 1,994 | 719, 515, 538 |
| changes 1, 4 and 5 | 3.4, 3.3, 3.1 | 0.9–1.0 | 353 | 20, 19, 16 | 141, 130, 92 | 203, 171, 119 |
| and 2 | 3.3, 3.2, 3.3 | 0.9–1.0 | 166 | 16, 18, 19 | 66, 169, 218 | 59, 224, 241 |
| and 3 | 2.1, 2.0, 2.1 | 1.5–1.6 | 167 | 16, 13, 15 | 109, 90, 127 | 255, 197, 261 |

So the leader is over half idle in this load. Change 2 saves bytes but none of the leader's CPU, and neither 2 nor 3 shows in p99. We don't know what makes that tail.
An earlier set of runs, with changes 1 and 4 and shorter names, met an overloaded host. Its commits had a p99 of 8,206, 860 and 52 ms, against 2,024, 1,093 and 6,017 before.

Followers' polls also use the records that readers have brought. That came later, and was not timed.

## One record for a swap

A prototype of ten lines put all of a swap's records under one key, which nothing could read. It has no index, and its checkpoints fetch nothing, so a real one can only cost more.

| 10× | leader's cores | commit p50, ms | commit p99 |
| --- | --- | --- | --- |
| first set, on the overloaded host: before | 1.1 | 14, 15, 15 | 79, 59, 74 |
| … change 4 alone | 1.1–1.2 | 14, 21, 14 | 35, 67, 106 |
| … the prototype | 0.9 | 12, 13, 12 | 20, 24, 25 |
| second set: before | 1.1–1.2 | 14, 14, 14 | 63, 68, 71 |
| … all five changes | 1.1–1.2 | 13, 14, 13 | 31, 28, 29 |

The last row is flattered a little. Its load removes the swaps' lists of objects every 2 s, as nodes do, where the others did so just after each compaction.

So one record could still gain about 2 ms at the median and 6 at p99. Against that:

- A quiet table's tail lasts up to 50 minutes, so its records would have to be written a second time under their own keys.
- A node that reads one table would fetch its whole group's records, and bytes were the ceiling on separate machines.
- One damaged record would fail every table in its swap.

## Wrong guesses

- We expected change 4 to shorten the tail. It did not: the passes became rarer and longer. It stays for idle clusters.
- We took the questions about idle tables for most of what those cost. In a profile, compactions were 35% of etcd's CPU, and all calls 22%.

## Idle tables

Nodes now ask about 128 neighbouring tables at once: which of their records are newer than the newest that the last answer had? That is exact, and needs no new key.
Three nodes, one member and the store had 100,000 tables, none of which had been written to. Each figure is one minute on a shared machine.

| cores | in all | of which etcd |
| --- | --- | --- |
| before | 0.34, 0.34 | 0.24, 0.26 |
| with that and change 4 | 0.13, 0.11, 0.10, 0.11 | 0.06–0.08 |
| no tables at all | 0.06 | 0.03 |

So the tables cost 0.04 to 0.07 core, and the whole idle cluster still a little over 0.1. The largest single part left is the bundled catalog's audit, at 0.02.

## What is left

- **At the peak, nodes that don't upload watch the catalog too.** A second run on separate machines carried 100,000 writes a second, but the leader still sent 100 MB a second.
  Most such nodes stored a pack every few seconds, probably for a stamp, which keeps a watch for a minute. Ending it sooner would cost a catch-up over all tables each time. They should ask their uploader again first.
- That run used half of the catalog's room for new tables within a minute. An hour has not been run.
- Readers need only about 11 of a write's 36 bytes. The rest is its name and digest.
- **A cold start** was not improved. By the code, a second uploader opens its lanes in the second second. In a starved trace that took 600 ms, with many copies of a full part of the version log.
- **A name still costs [72 bytes](r5-dedup-beyond-memory.md) for ever.** By arithmetic, packing both copies would give about 50. To reach 25, the index could no longer stand without the history.
  With more producers than a chain has spans, which is 524,288, the spans' 29 bytes stay too.
