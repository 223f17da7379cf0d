# Caches that the collector need not walk

**Problem.** With readers beside the peak day's writes, every second with a p99 over 400 ms overlapped a garbage collection that marked for 0.8 s.
A heap profile showed why. Each write that a follower had read stayed in the cache of extents for three minutes, as three objects in a linked list. Each of an owner's copies was one more object, behind a map of slices.

Go marks an object at a time, and scans only those that have pointers. So the roofline is a few objects for each megabyte, and none for each write.

## Options

| option | against it |
| --- | --- |
| Don't cache followed writes at all. | A node's feeds, Kafka logs and lookups would each fetch every write, and a relay needs them anyway. |
| Keep the list, for 5 s in place of three minutes. | That is still 750,000 objects, and the owner's copies stay. |
| Memory outside Go's heap | A reader may hold a copy while it is dropped, so each would need a count. The node's limit on memory would not see it. |
| **Blocks of 128 KiB, and a table from the write to its place** | A few copies can keep a whole block. |

A *shelf* is such blocks for one table. Blocks are only appended to, so a reader may go on using a dropped copy. The first blocks are small, since 10,000 tables may each have one write.

**The owner's copies** go when a checkpoint has archived them. But a repeat never lands, and one write in a hundred would keep every block for four minutes. So after a checkpoint, the survivors of half-empty blocks are moved to the end, one block at a time, since writes wait for the same lock.

**A reader's copies** are in four generations, of which the oldest is dropped whole: every quarter of an epoch, or when the newest is full. Nothing is ever deleted from a table, and no use prolongs a copy's life. That is what bounds how long an erased row stays in memory.
Requests that are under way are shared too, write by write, so the row cache and the feeds needed no link to each other.

## Measured

One process held an owner and a reader, with a million writes of 252 bytes. It had four cores of a busy machine, and the times are the CPU of three forced collections.

| | objects | heap, MiB | a collection, ms |
| --- | --- | --- | --- |
| the owner, before | 1,017,000 | 359 | 182, 197, 195 |
| the owner, after | 23,000 | 348 | 6, 8, 10 |
| with the reader, before | 4,023,000 | 883 | 687, 766, 651 |
| with the reader, after | 30,000 | 601 | 18, 14, 18 |

The empty process had 13,000 objects, and took 3 ms. The reader's 256 MiB now hold only the last 800,000 or so of the writes. `TestTheCollectorHasNoObjectForEachCopy` keeps the count down.
The owner's cache now grows with all of a node's memory. The other caches for reads still have an object for each entry, and still stop at 8 GiB.

## What we got wrong

- **A miss is the usual case, and it cost four searches.** On twelve machines, looking for each new write in four large maps took up to 5% of a node's CPU, all of it waiting for memory. Each generation now knows the highest serial of each origin, which rules it out for a new write.
- **Marking did not become free.** On those machines a collection still took 150 to 300 ms, with 2 GB live. We did not find out which objects that was spent on.
- **The rate of allocation matters too.** A feed's text was a tenth of all that a node allocated. Its blocks, the encoder's buffer and the decoder's batch are now used again.
  `BenchmarkFeeds` went from 495 to 84 bytes a row, and its three alternating runs from 6.1, 4.8 and 4.4 s of CPU to 4.3, 3.6 and 3.7.
