# A rig for separate machines

## The problem

[The last attempt at the peak day's hour](r5-peak-day-hour.md) ran on scripts and a scratch build of the store. A debug port that was still in use took all twelve nodes down in a rolling restart.
Two stores' machines were lost with their only copies. The judge reported stalls of 18 to 21 s that no write had, and no record was saved to judge again. The load had one token.

The generator was a suspect too. It kept a goroutine for each open write, up to 200,000, and never ended one. Once it was behind, its own collections had been seen to take 3.4 s.

## Who tells the machines what to do

| option | verdict |
| --- | --- |
| A controller with a remote shell, or an agent on each machine | It needs a way to run commands that is not the operator's own, and its faults carry the controller's delays. |
| Fixed times by the wall clock | Six of eight generators once missed their start. Set-up takes anything from seconds to many minutes. |
| **The same command and plan everywhere, and a status that others can only read** | Chosen. A machine acts only on the plan, and on what it sees the others have reached. |

A fault that is aimed at the hot table's holder needs no message either. Each machine asks the cluster 2 s beforehand. If the turn moves in that instant there may be two victims or none, and the report says so.

**Clocks.** A status carries its machine's monotonic time, and was made between the request and its answer. That bounds the offset from both sides. A generator takes a fault's earliest possible start and latest possible end, from the last ten answers, since clocks drift.
In a test with a clock that is an hour off and 100 ppm fast, and answers that take 400 ms one way, both are within 5 ms.

**Our guess about the false stalls was at best half right.** We had blamed the clocks. But the judge gave the same with perfect ones. A node's refusals counted until its next acknowledgment as a healthy node, which for a victim comes 15 s after the fault.
So one 429 just before a restart read as a stall of the restart's length and 15 s. A test gave 39 s for a node that had refused for 2. The refusals now end when the fault begins.

## The store

A proxy beside each node deals the keys out among unchanged bundled stores, and signs each request anew. It keeps two copies, and gives up one store that has been silent for 10 s.

- **The proxy adds the latency,** so the network and the disks count toward it, and two copies don't wait for the slower of two draws.
- **The limit on reads is for all proxies together.** Dividing it among the stores would throttle one hot object at a sixth of the rate, and dividing it among the nodes would throttle an owner. So each proxy publishes its demand, and takes what the others leave, or else its share.
- **Its cost** on a node's machine was 0.1 to 0.25 cores with writes alone, and 0.2 to 0.5 with readers.

## The generator

- An attempt that waits is 24 bytes in a heap, and only one under way has a goroutine. The record grows in chunks, since one append to 2.5 GB would stop every write.
  On real machines one took its backlog from 98,000 writes to 17,000 in 15 s. In a run whose backlogs reached 800,000 each, their lateness was 6 ms at p99. We did not time its collections, nor run the old one beside it.
- Its own pool replaces fasthttp's, which could not be kept full or replace one connection.
- Depots leave a node after the first attempt that it fails in silence. A real depot waits 10 s once and writes every 10 s, so a fleet loses as many writes that way.
- One array of tokens at a time took 292 s for the million, and eight at a time 78 s, on other machines.

## The read-back

Each follower's table used to be read a second time. With a follower of the hot table on each node, that would have been eight more readings of 900 million rows. And a shard could compare only the values that it had sent itself, which is one in eight.

Rows are now compared by sums of their hashes. Each is read once, by any shard, and the merged report compares what all read with what all sent, and with what each follower got. The checker keeps hashes of keys in place of keys, and no pointers.

| | measured |
| --- | --- |
| eight generators, 164 million rows, all compared | 49 s on the slowest. On the first, the rows took 25 s, and the small tables the rest |
| two generators at once, 45 million rows each, just after a collapse | about 40 s for the rows, once the cluster answered |
| one generator's share of an hour, 45 million writes, made up and with no cluster | 24 GB at most, under a limit of 27. On a machine with a load average of 150 to 290: 87 s for the report and the stalls, 266 s for the checks, and a record of 1.2 GB |

**No hour has been read back.** In proportion, 1.8 billion rows take five minutes, or nine if the small tables' part grew too.

## What real machines showed to be wrong

A rehearsal with every event passed at once, on one machine and on eleven small ones. [The large runs](r7-where-the-time-goes.md) found what it could not.

1. **The stores were "nearly full" with half of their disks free,** and the nodes refused every write from the 340th second on. A bundled store keeps a reserve of 1.25 times its packs. The proxy now lets uploads use that, and says that there is always room.
2. **The estimate of disk was too low.** We had taken packs to live for 330 s. With 10,000 tables they were deleted only at 310 and at 550 to 580 s, so some live for over nine minutes. A write uploads 2,200 to 2,600 bytes, of which about 1,400 are packs, going by what those deletes freed.
   Replaced files stay for over 21 minutes, which no run reached. So an hour needs about 320 GB for each copy, by arithmetic.
3. **Six generators gave the read-back up** after a minute of 503s from a catalog that had collapsed. The other two were still asking when it came back. They now wait for ten minutes, which has not run on real machines.
4. **Nothing counted the reads that the store throttled.** The report now does.

## What is left

- With 20,000 open files, the nodes and the generators hold 128,000 connections. In a collapse all are in use, and writes wait in the generators for 10 s at a time. A cold table's write then waits behind the hot table's retries, as no real depot's would.
- A silent zone is a frozen one, whose kernels still acknowledge packets. A lost node is killed, and so resets its connections.
- A run sends all its writes through one door.
- No fault has been played at the whole load.
