# Sets of row ids, and what a ping waits for

## One delete evicted a node

Two depots' batches of 17 rows alternate in a table of 16 million, and one depot is deleted. Its ids are 1,900 runs in each of
roaring's containers, and `Validate` compared every pair of them. Decoding them took about a second, in the goroutine that also read the peer's
pings. The node was evicted, and writes to other tables got 503. The first version of the test passed, with batches of 20 and the deletes sent through
different nodes. It now sends them all through one node, and writes to every group.

We meant to write a linear check of our own, but roaring 2.37 has one. The search for the rows was quadratic too, since it packed its whole result after every 8,192 matches.

| 16 million rows, single runs on a busy machine | before | after |
| --- | --- | --- |
| the delete | 4.9 and 6.1 s | 1.3 and 1.2 s |
| a read with `limit=1` while the delete is in the tail | 1 to 2 s | under 10 ms |
| a lookup once the rows are erased (about 15 ms before the delete) | 2,035 ms | 34 ms |

Such a lookup still fetches a footer of 2.2 MB in place of 44 KB. Row ids as a column of the file would end that.

## Probes wait for no other message

| option | why, or why not |
| --- | --- |
| A connection of their own | It costs nothing for each message. But a peer whose other connection goes nowhere, as when large packets are dropped, would go on answering pings and never be evicted. |
| **The reader handles probes, and queues the rest for a second goroutine** | Chosen. The reader never waits: beyond 8 MiB from one peer, or 64 MiB from all, a lane drops messages, as a sender's does. |

Senders now encode a message before they take the queue's lock. In three alternating runs of 12 s at the Harrowgate load, a write cost the nodes 0.438, 0.445 and 0.372 ms of CPU before, and 0.470, 0.473
and 0.345 ms after. Set against the store's CPU in the same run, that is about 6% more. p99 was 60, 59 and 59 ms before, and 63, 159 and 57 ms after; in the bad run a plain commit was slower too.

**This did not make pongs quicker in a flood,** as we had [guessed that it would](r2-4-overload.md#not-solved). With the whole `flood` scenario on one core, the slowest pongs
of three runs took 408, 398 and 360 ms before, and 434, 442 and 226 ms after. Neither build evicted anyone. Timing each step showed that a probe waits to be scheduled: up to 113 ms for the goroutine
that writes it, and 312 ms from then until it is read. It waited at most 9 ms for the membership machine's lock. The tick that sends pings waited up to 236 ms in the write path.

## Readers of a table that is half deleted

The ids of every other row of 180 million take 22 MB. Thirty readers with `limit=1` took a node to 1,830 MiB while the deletes were in the tail, and to 968 MiB once
they were archived. Each read decoded every delete of the tail and made its own union of them, and listed the ids of a whole row group, which is up to 32 MB.

Readers now share each stored set through a weak pointer, make no union of large sets, and list ids a page at a time. The same test peaks at 282 and 394 MiB, which includes
loading the rows, and its 150 reads take 0.1 to 0.3 s in place of 3.7 to 8.4. Making each read wait for room for its own copy would have bounded memory too, but slow readers would then hold up the others.

A node still holds one whole copy for each table that is being read: up to a bit for each of its rows, until they are erased. Loading only the range that a read needs would take another stored form.
