# A write's garbage and packets

## The problem

On twelve machines a write of the peak day cost the nodes 336 µs and 50 KB of garbage, with its reads, and the tunnels took 1.3 cores of each machine for its packets. Alone it cost 219 µs on one machine.
The profile is flat. Apart from system calls and the scheduler no item has 10 µs, and most are misses of the cache. **The aim of 130 µs is missed.**

## What each change gains

These are µs or bytes for a write, in the profiles of 15 s of all twelve nodes at the whole load. Each column is one run (`d93895b8` and `a11297db`), and the second also has other work, so only a change's own functions are compared.

| change | what is compared | before | after |
| --- | --- | --- | --- |
| Frames are lent their memory. | the mesh's garbage | 8.2 KB | 0.3 KB |
| So is a read's buffer. | its garbage | 1.5 KB | 0.03 KB |
| A long write's TLS records leave together. | sending to followers | 8.5 | 6.1 |
| the same, with the lent frames | the mesh's sending and reading | 19.9 | **20.8** |
| A write gives back its request and response before it waits. | reading the head, and answering | 30.7 | 21.3 |
| Ledgers go by hashes of names. | `Ledger.Add` | 8.7 | 5.8 |
| Writes gather without waking the machine. | its goroutine, with the holder's own changes | 23.2 | 19.3 |
| the same | the scheduler | 22.0 | **25.9** |
| Deadlines move only when they are due. | the runtime's sorting of timers | 1.7 | **2.9** |
| | all CPU, and all garbage | 336, 50 KB | 298, 39 KB |

**The wrong guesses** were that fewer wake-ups of the machine would show in the scheduler, and that the connections' deadlines were what the runtime kept sorting.

Three changes came after that run: a busy node's copies for quiet owners wait up to 8 ms to share a packet, packs are written in pieces of 128 KiB, and Kafka's requests are read on borrowed stacks. **None of the three has been timed.**

**The alternating runs on a quiet machine gave no comparison.** Their time limit was too short: it ended all three runs of the new build, which had one load more, and one of the old, and their output was lost.
The old build's other two cost 255 and 253 µs a write by HTTP, and 257 and 291 by Kafka, with 25,000 writes a second on three nodes of eight cores and no reads.

## What of a PUT is ours

The uploaders stored 66 MB a second of the version log, which grows by about 5.5. Some 70 of 250 packs a second ended in a part of 0.7 to 1 MiB, which takes up to 20 ms more, and waited for it first.
Parts in flight all begin at the same version, so the log advances by one part in the time of a PUT. Its limit of 1 MiB was thus near, and too low for the burst. It is now 4 MiB. That follows from these sizes; no burst has shown it.

## The bill

It took two thirds of all bytes between nodes to cross zones, though relays keep most of the readers' within them. Nodes now count those that cross. **That corrects the figure, and saves nothing.**

## Not built

| option | why not |
| --- | --- |
| Compressing the mesh | Not tried. A write's batch has 252 bytes, already encoded by column, with random ids. |
| Putting off the mesh's TCP acknowledgments | On loopback it halved them at 500 messages a second (925 to 499). But at 100 a second the timeout for a lost packet went from 24 to 48 ms. |
| Stamps only in every third pack | Rows would always have a quick copy. But the writes that wait for a stamp set p99, and would wait longer. |
| Concluding Kafka's batches without goroutines of their own | They are about 14 of 281 µs in a local profile. |
