# Reads kept a backlog from draining

**Who found it.** The benchmark, whose [last stall](r6-what-the-fixes-cost-under-faults.md) was 11.8, 13.3 and 3.1 s.

**How it showed.** `kill-two-thirds` strikes a few seconds after the store's return. If the outage's backlog has gone by then, the stall is the eviction's 3 s. If not, those writes count from the store's return.
We watched that drain second by second, with 18 nodes and 1,800 writes a second on a shared machine. Each row is one run.

| | GETs in a second, at most | writes landed in the first whole seconds |
| --- | --- | --- |
| as it was | 4,492 | 6,708, 16,310, 7,685, 1,689, 3,918 |
| with a hundredth of the reads | 82 | 13,173, 14,042, 8,905, and then it had drained |
| with the fix, on about half the CPU | 496 | 3,134, 3,066, 2,940, 4,220, 4,119 |

**The cause.** A read gave a table's owner 50 ms for its copies of the tail, and then avoided it for a second. While a backlog drains every owner is that slow, and each read covers hundreds of writes.
So 50 reads a second became thousands of GETs, which slowed the store and the nodes further.

**The fix.** A fetch of eight writes or more gives the owner a second. The test is `TestAFetchOfManyWritesOutwaitsABusyOwner`.

**What it costs.** Such a read waits up to a second for an owner that has stopped and is not yet evicted.

**Not shown.** The machine grew too crowded to compare stalls. With the fix and about five cores in all, two drains took 16 and 33 s. Reads still take CPU in a drain, and the backlog's writes are still hedged.

`bench` also has the new fault `pause-store-kill`. `TestImpatientDepotsRideOutOutages` plays it and `kill-all`, with depots that give an attempt 5 s.
