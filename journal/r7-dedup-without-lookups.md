# New names that need no lookup, after an hour too

## The problem

A holder asks the store about a new name only if a summary in its memory can't rule the name out. Convoys land in order, so all later writes of the table wait for that lookup: two GETs, for the run's index and for a bucket.
[On twelve machines](r7-where-the-time-goes.md) that stage took 92 to 123 ms at p99 within the first minutes. Reading the code gave three causes. Only the first was measured by itself, and we did not tell them apart on those machines.

1. **False hits.** A filter of two cache lines errs 18 times in a million, and a run was final at 262,144 names. The hot table's 41 minutes of keys make 232 runs, and so 100 lookups a second. Its first minute already makes 10 a second.
2. **Summaries that were not loaded yet.** After a checkpoint the holder loads the new ones for at most a second, and then goes on without the rest. It fetched blocks of 64 KiB, eight at a time.
   With 500,000 producers each final run has 16 MB of spans, which is 32 rounds of about 33 ms. Every name that falls into a missing block is a lookup.
3. **Chains ended at 524,288 producers.** Beyond that, each final run of producers adds a filter for ever.

## What each change gains

`BenchmarkMayHold` has the hot table's 61 million keys. It was one run on a busy machine, so its times are too long.

| | lookups in a million new names | CPU a name | memory | a cold holder's load |
| --- | --- | --- | --- | --- |
| before: two lines, 262,144 names a run | 4,132 | 19 µs | 177 MiB | about 11 s (worked out: 2,800 GETs, eight at once) |
| loading in pieces of 1 MiB, 64 at once | 4,132 | 19 µs | 177 MiB | 0.33 s |
| and a third line | 18 | 18 µs | 264 MiB | 0.43 s |
| **and runs of two million** | **5** | **2.2 µs** | 264 MiB | 0.36 s |

In the first minute of `BenchmarkPeakDay`, 184 to 217 new names in a million needed a lookup before, and 0 to 3 do now.

The store of `BenchmarkMayHold` has S3's latency and no limit on bandwidth. At 10 Gbit/s the bytes alone take 0.22 s. The roofline of a name is one cache miss for each run.
The holder now loads the runs' indexes too, so the few lookups that are left take one GET.

**On the twelve machines,** with all of these and the whole peak day for ten minutes, the stage was 0 at p99 in 57 of 59 spells of about 10 s. It was 8 ms in one, and 64 ms in one at about the time when the hot table's holder was evicted. That is one run, on a new cluster.

## How large a run gets

- **Keys:** what the table takes in four epochs, and at least 262,144. So a table has about 24 final runs at any rate, and its keys are kept at most two minutes longer than they must be.
- **Producers:** always the largest size, since their names never expire. A chain may have as many spans as its run has names, so a million producers stay in one, and cost one search for good.
- **The largest size** is 262,144 names for each GiB of the smallest member, up to 16. On nodes of 8 GiB the number of runs therefore grows again from about 20,000 keys a second, by one for each 850.

**What it costs.** A lost or damaged run is made again from the history, in memory. That takes eight times as long for a large one, and writes that need it wait meanwhile.

A compaction reads its inputs one range of hashes at a time, and sorts each range by dealing it out. It still holds its whole result, 110 MB for two million names, because the object's key has the checksum of its end.
To stream that too would need a new field, and a second pass whenever streams' ends coincide. It would not lift the bound, which is set by repairs.

## Not built

**One wide filter over several small runs** would keep repairs small, and write no name again. But it is a new kind of derived object, with its own damage, restore and clean-up.

**Keeping every node warm.** A group's successor already follows its busiest tables, and so has their summaries. Only a holder that nobody expected is cold. Its writes wait up to 0.3 s for the large pieces, where each used to ask for a block of every run beside them.

## What failed

The rule that lets large files wait for one final compaction at first held for runs too. A hot table then had up to 91 runs in its first minute. Each costs every name a cache miss, so runs don't wait.
Pieces of 2 MiB are above the size up to which a slow GET is asked for twice.
