# A dedup index that is larger than memory

The holder's cache held the Bloom filters of 85 million names, which is 35,000 keyed writes a second. Just beyond that a table all but stopped, for two reasons.

- Every write asks every run's filter. The clock algorithm found all blocks in use and dropped an eighth of them, and each was needed again at once.
- A name that met a missing block needed a lookup, and a table has 64 in flight. At 25 ms each that is 2,500 writes a second at best.

## Options

| option | verdict |
| --- | --- |
| A larger cache | Done: a quarter of the node's memory. By arithmetic, 100,000 keyed writes a second need 740 MB, and so a node of 3 GiB. It only moves the cliff. |
| Fold filters to half their size | Not built. 16 bits are set for a name, so at 12 bits a name a filter is wrong 0.7% of the time, and there are a thousand filters. |
| More lookups in flight | Not built. Each fetches a block of every missing filter, and thousands of true repeats would flood the store. |
| Divide a table's names among nodes | Not built. It would put a round trip, and a second node's failure, into every write. So one table's room grows with its holder's memory, and not with the number of nodes. |
| **Keep a fixed part, and pass over the rest for all waiting names at once** | Chosen. A pass reads the excess once, however many names wait, so the rate stays and the wait grows by the excess over the store's bandwidth. |

The oldest runs of the largest table are the ones left out, so small tables don't notice. A pass only narrows a lookup. A filter that it can't read stays a candidate, and the lookup then reports the failure as before.

## Measured

Both builds had their cache cut to 512 KiB, which is 175,000 names. One table was offered 8,000 keyed writes a second for 50 s, on three nodes with 25 ms of store latency.
It was one run each, on a machine so crowded that both had waits of seconds before the cache was full. Every row was checked.

| | writes a second, in each 5 s after the cache was full | writes given up |
| --- | --- | --- |
| before | 319, 11, 23, 0, 1 | 208,829 |
| with passes | 10,032, 7,660, 8,361, 8,151, 7,920 | 0 |

At the end, with 2.3 times the cache, the median wait was 130 ms, where it had been 89 to 122 at the start.
A trial this small hides the bandwidth: at full size, each 100 MB of excess is 130 GETs a pass, of which 32 run at once.

## Still open

- Runs are final at 262,144 names, so 100,000 writes a second make about 940 filters. Each write asks them all, and about 2% need a bucket from the store. Larger runs would cut both, but need a compaction that streams.
- The simulator's names never overflow, so passes are covered by the packages' tests and the run above alone.

## What a name costs for ever

**The target of 25 bytes a write is missed, and nothing was built for it.** These are the bytes in one checkpoint's segments, for 200,000 writes in versions of 100, by producers drawn from a million, through twelve origins.

| | history | index: buckets and filter | index: spans | for ever |
| --- | --- | --- | --- | --- |
| a producer and a sequence | 21 | 51 | 29, until compaction joins them | 72 |
| a random key of 32 hex digits | 35 | 51, for 82 epochs | | 35 |

So shorter entries in the index can't reach it. A design that could, by arithmetic:

- An old run keeps only 3 bytes of a name's hash and 3 of its version, and the rest is read from that version's record. A match is then only a candidate, so a short hash is safe.
- Old history is stored by column, and without attempts, which matter only while a swap's outcome is open. That leaves the digest's 8 bytes, about 5 for a name and 1 for the counts. Consumers' [offsets](r5-kafka-offsets.md) need those counts, and the partition.
- With the filter that is 23 bytes. A random key alone has 16, so keys would have to leave the history once they are forgotten.

The index would then depend on the history, which retention trims. A repeat from before the trim could be known by its span, but no longer told from a reused name, as is promised today.
