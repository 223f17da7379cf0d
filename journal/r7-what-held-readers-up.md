# What held readers up

## The problem

In [the first hour](r7-the-first-hour.md) 2.4% of lookups failed, a follower ended 45 s behind, and changes of the catalog's leader broke streams. We had the nodes' metrics for the hour, and one dump of each node's goroutines from a bad moment.

## Streams and the catalog's leader

A read's first call to the catalog was repeated for 4 s. Its later ones were tried once: for swaps that no peer gave it, for further pages of a tail, and for the swaps' keys. All of a node's followers share one watch, so one such failure broke them all.
Those calls now go through the same loop. Lookups and Kafka's fetches read by the same code. We found this by reading, and `TestEachCallOfAReadOutlastsAChangeOfLeader` gave the hour's error before the change.

## Lookups

The places that were full were not running lookups. They were waiting for a finder.

| in the dump | what its lookups waited for |
| --- | --- |
| three nodes of zone 1 | 254 to 256 each for the zone's finder, and 563 to 1,214 for a place |
| that finder, on the worst host | 1,535 for a place, and 190 in the queue for idle CPU |
| the two other finders | 119 and 74 for the catalog, and 166 and 99 for the tail's newest rows. One had all its places taken so. |

1. **A node goes by what each finder owes it.** It chose by zone alone until a finder knew that it was slow. Now it prefers one that owes fewer answers, in steps of 32.
2. **A lookup that is passed on has room of its own,** twice the places for reads. It holds only its answer. It waits up to 2 s for that room, since each waiter costs a connection.
3. **A wait is not work.** `limit.Yield` counts a millisecond by the clock, so each lookup that had waited for the tail's rows then queued for idle CPU, one at a time.
4. **A finder gives a lookup its place after the catalog has answered.** With 256 places and 1,667 lookups a second, shared waits of 150 ms were enough to fill them.
5. **A finder that is spared helps** once the quick ones are far behind. With two of three slow, the third got everything.

Six nodes of four cores and 4 GiB took three tenths of the peak day, on a quiet machine. Two of them were frozen for 20 ms in every 30, for 20 s. Runs alternated, and every answer was checked.

```sh
turntable bench --peak-day --scale 0.3 --nodes 6 --zones 3 --depot-tokens=false --node-cores 4 --cloud --store-profile s3 --plain-rate 0 \
  --tables 1000 --age 1m --warmup 48s --duration 24s --faults starve-third --fault-length 20s
```

| | starved nodes | lookups that failed | their p50, ms | their p99 | followers' p99 | writers' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before, 32 s and 48,000 lookups | 2+3; 2+4; 2+5 | 8,408; 173; 0 | 725; 120; 76 | failed; 2,355; 1,170 | 3,293; 590; 428 | 3,156; 727; 825 |
| changes 1 to 3 | 2+4; 2+5; 2+3 | 1,025; 0; 8,092 | 273; 80; 665 | failed; 976; failed | 564; 396; 703 | 3,672; 598; 671 |
| before, 24 s and 36,000 lookups | 2+3 each time | 5,486; 1,806; 12,410 | 438; 278; 2,257 | failed each time | 1,578; 1,469; 6,029 | 2,462; 1,432; 3,123 |
| **all five** | 2+6; 2+3; 2+4 | **0; 0; 0** | 136; 135; 86 | 559; 1,491; 596 | 781; 627; 806 | 1,506; 2,044; 1,308 |

**We had guessed that changes 1 to 3 would do, and they showed no gain by themselves.** Changes 4 and 5 were not measured apart.
The fault did not strike the same nodes each time, which favours the last row: only one of its runs had the worst pair. The wait of change 2 was 3 s in these runs.

**The median's target of 15 ms is still missed.** A lookup waits for a call to the catalog, and then for the newest rows of every origin. We left both as they are.
Finders read 160 to 400 writes a second from packs in the hour, and other nodes about 100. To have a fill ask again for a late copy might save those GETs, or only put them off. We did not try it.

## The follower that was behind

**Its node was the limit.** It was the follower of node 4, whose host withheld 2.4 cores. Its generator had three idle cores, and only hashes each line.
A feed never yields, but a follower that reads by itself did so after each millisecond, in the same queue as the lookups. It needs about 250 turns a second just to keep up, and that queue had up to 190 before it. This is inferred from one dump, in which no follower was catching up.

A follower that is behind, or resumes, now has a queue apart from other reads, and works for up to 4 ms between turns. In `BenchmarkYield`, beside 190 other requests on a crowded machine, a millisecond of work took 80, 65 and 52 ms before, and takes 1.7, 1.3 and 1.7.
The cost is that a follower may take a whole core of a starved node while it catches up, unless [that node has a role](r7-readers-that-are-behind.md#readers-give-way).

**No run has timed a catch-up since.** No follower fell out of its feed in the runs above. One core still bounds it, and the hour's feeds took 0.22 of one without the sending, so expect three to four times the table's rate on such machines.
