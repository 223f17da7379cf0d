# Checkpoints and merges: when, how large, and what they cost

**Problem.** A hot table gains 300 small files a second, and every read and every new holder pays for its tail. Upkeep has to keep that short, for 400 tables
and for one at 10,000 writes/s, with about 0.02 PUTs a write and without moving the writes' p99.

All figures are from one shared 32-core machine whose load average was between 50 and 190, with imitated cloud latency. Counts are reliable; times are rough.

## When

Polling all heads each second from every node would be 192 full reads a second at 192 nodes. The holder already has the tail's names in memory, so it
starts a checkpoint at 384 writes, without a request. Quiet tables are found by one poll per node and epoch.

With separate objects for the file, the history, two name runs and the manifest, the 12 checkpoints a second of the Harrowgate load would have used the whole
PUT budget before any merge. History and names therefore share one object, which makes three PUTs. At that load on 12 nodes, the second minute had 736 checkpoints for
181,229 writes: 0.012 PUTs a write, and about a tenth more for merges (worked out, not counted apart). None was superseded, and nodes peaked at 155 MiB. One run.

## How many files to merge at once

The pure planner, fed a gigabyte in a hot table's 330 KiB files:

| least inputs, least growth | rewrites of each byte | most files that are not final |
| --- | --- | --- |
| 2, 2× | 5.1 | 9 |
| 4, 3× | 3.6 | 12 |
| 8, 5× | 3.0 | 16 |
| **12, 8×** | **2.7** | **22** |
| 24, 16× | 1.9 | 39 |

Each file costs a lookup one more request, while the later rewrites are cheap, because full row groups are copied. So we stopped at 12.
Merges have their own two lanes, and only their results pass through a checkpoint.

## Fetch each write's file, or send it to the holder

At first a checkpoint fetched every file from its pack (`0b153ac`). A profile put about two thirds of upkeep's CPU in those requests, and they
outnumbered all PUTs. Now a file of up to 8 KiB also rides in its hand-in, and the holder keeps it until the checkpoint (`43c63ab`). The store is still the truth:
a copy is checked against the file's checksum, and may be dropped anywhere. Six nodes, 900 writes/s, two alternating runs of 15 s each:

| | GETs a write | node CPU a write | store CPU a write | p99 |
| --- | --- | --- | --- | --- |
| fetched | 0.89, 0.85 | 2.79, 2.64 ms | 0.92, 0.85 ms | 88, 87 ms |
| sent along | 0.00, 0.01 | 2.51, 1.85 ms | 0.69, 0.53 ms | 80, 109 ms |

The last run was disturbed: every role's CPU fell, and its latency rose. Trust the first pair: 0.3 ms less on the nodes and 0.2 ms on the store. The price is
3 KB more in each hand-in, and up to 24 MiB on a holder.

## Does it keep up?

`BenchmarkPace` runs the real keeper and merger for 30 s against a store in memory with cloud latency, and no hedged GETs. One run each:

| writes/s on one table | files | tail, median and most | CPU a write |
| --- | --- | --- | --- |
| 300 | in memory | 226, 484 | 204 µs |
| 10,000 | in memory | 2,683, 5,330 | 96 µs |
| 10,000 | fetched, 4 to a pack | 8,909, 15,486 | 112 µs |
| 10,000 | fetched, 1 to a pack | falls behind, at about 8,600 a second | 138 µs |

The last row needs a backlog and so many nodes that no two of the table's writes share a pack. It is a real limit, and we left it.

On real processes, 2,000 writes/s on one table for 190 s made four checkpoints a second, and the holder peaked at 224 MiB. Two runs at 10,000 showed only what happens when the
store is saturated (the floor's p99 was over 3 s): the tail grew to tens of thousands of writes and the holder to 600 MiB, and every answer was still right. Nothing
then slowed writers down for upkeep's sake, and a checkpoint reads the whole tail, so a backlog cost memory without a bound.

**So a table now refuses writes with 429 while its tail has 65,536 or more** (`035bbe3`). Only a file that has not been handed in can be refused for certain, so the holder
refuses nothing: it marks its results, and each node that gets one turns that table's writes away for a second, before uploading them. The few that get through when the mark
lapses renew it. The two runs above were not repeated with it.

## What it costs a write

Two clusters side by side, one built without upkeep (at `67a7559`): four nodes, 600 writes/s, 50 s, epochs of 3 s. Three times:

| | node CPU a write | p99 | catalog |
| --- | --- | --- | --- |
| without | 1.13, 1.13, 1.17 ms | 164, 368, 339 ms | 9 to 10 MiB, growing |
| with | 1.34, 1.39, 1.43 ms | 166, 263, 258 ms | 3 MiB |

So about a quarter of a millisecond. The noise is far larger than any effect on p99; upkeep does not really lower it. Merges are held to half of
a node's cores for the sake of two-core nodes, where we have not measured it.
