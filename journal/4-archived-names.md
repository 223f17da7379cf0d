# Write names after they leave the catalog

**Problem.** A holder refuses a repeat by looking in its map of the tail's names. Once a checkpoint trims the tail, the names must
be somewhere else. Three things pull against each other: every new write asks "has this landed?" and must not wait for the
store; a new holder must be ready within the 0.5 s of a failover; and one table at 10,000 writes/s has 10 million keys to
remember, on a node with 200 MiB. Producers' names are kept for ever.

| option | memory for 10 million keys | a new holder reads | why not |
| --- | --- | --- | --- |
| the names themselves, in a map | about 1 GB (estimated from the tail's map) | all history of 17 minutes | too large, too slow |
| their 128-bit hashes, sorted | 160 MB | 160 MB | still too large |
| nothing; look each name up | none | nothing | a GET for each run, on each write's path |
| **a filter for each run; look up on "maybe"** | **28 MiB** | the manifest, then the filters in one round | chosen |

Only the last was built; the rest fail on arithmetic. A run is sorted by hash and cut into checksummed buckets of 256 names, so a
lookup is one GET of about 8 KB.

**The filters' errors add up.** That table has about 50 runs, so the usual 10 bits a name (1% each) would send two writes in five to the
store. With 23 bits and 16 probes `BenchmarkMayHold` gives 0.079% and 4 µs a write (one run, on a shared machine). Fewer, larger runs would be
more exact for the same memory, but a merge holds its run in memory, and keys can only be forgotten a run at a time. So runs end at 256,000 names.
A binary fuse filter would be about a fifth smaller; a Bloom filter is 30 lines and is used as it comes from the store.

**Small indexes are copied into the manifest** (up to 4 KiB). Quiet tables change holder most often, and this makes their load one GET
instead of two in a row, which at a p99 of 125 ms each would have set the cold half's p99.

**Producers.** A filter that is kept for ever grows for ever, so these runs are summarised by ranges of sequence numbers. The first idea,
ranges for each run, still grows with time: runs × producers. Instead a final run's ranges also cover all runs before it. A node keeps only the last
of those, and finds an old write's run by binary search over the others. The ranges are exact, which that search depends on: we dropped
the idea of capping them by closing small gaps, because a wrong "yes" would then end the search in the wrong run, and the write would land twice.
The price is that a producer which skips numbers costs 32 bytes a gap, for good.

**A wrong "no" doubles a write**, so every failure is an error instead: a bad checksum, a missing run, or ranges that list a name which the bucket
lacks. `TestNamesAndHistorySurviveAnyMerges` holds random merges against a map, and `turntable verify` holds the runs against the history.

**Not measured:** a real failover with 10 million keys. It reads 28 MiB in about 50 parallel requests.
