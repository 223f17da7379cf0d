# The serial cost of a hot table

**Problem.** One goroutine runs a node's uploads and all its groups. The target is 200,000 writes a second on one table for a minute. We got 66,000 to 89,000, with the holder's goroutine 93% busy.

All loads here are `bench --single-table --door gateway --store-profile s3`, in a scratch build whose writes have one row.

## The roofline

At that rate a write has 5 µs. In order, the holder must only look its name up, add it, and copy 150 bytes into a record: one or two misses of the cache, or about 0.3 µs.
A profile at 50,000 a second showed about 9 µs, besides 6 to 8 for each write of the node's own clients.

| | µs before | change |
| --- | --- | --- |
| finding the name among the recent ones, twice, and in the archive's summaries | 3.5 | Summaries are searched beside the machine. Recent names have a table that mostly costs one miss, which is prefetched, and they are searched once. |
| decoding and queueing the relay | 2.1 | Up to four goroutines decode relays (`Relay.Prepare`). |
| the origin's forward of the same write | 0.9 | An origin with eight or more in one pack forwards only the first. The others follow after 500 ms, or when a node leaves or the turn moves. |
| all of it | about 9 | about 2.2 |

The changes were not timed one by one. `BenchmarkHotTable`, which has no forwards and no archive, fell from 3,817, 3,854 and 3,940 ns a write to 840, 768 and 781, in alternating runs.
A checkpoint's names are now forgotten without touching them, and a draft's set of names is emptied in a time that goes by its own table, so neither is charged to the group's other tables.

## The next ceiling was the checkpoint

It read and decoded the whole tail, of up to 786,000 writes, and archived at most 131,000. Its parts now grow with the tail. The history and both runs of names are encoded side by side, and so are long records decoded.

Eight nodes with `--cloud` and 8 GiB shared 32 cores with the catalog, the store and the generator. The rates are those of each 5 s after 10 s of warm-up, in thousands. Each row is one run of 20 or 25 s.

| build | offered | landed | the holder's goroutine | the uploader's |
| --- | --- | --- | --- | --- |
| before | 200 | 66 to 75 | 93% | 28% |
| before, 12 nodes | 200 | 80 to 89 | 95% | 28% |
| before | 140 | 79 to 97 | 94% | 29% |
| the holder's changes | 200 | 85 to 126 | 27% | 19% |
| the same, 12 nodes | 200 | 57 to 108 | 36% | 20% |
| the same | 140 | 62 to 101 | 22% | 13% |
| and the checkpoint's, on a busy host | 200 | 92 to 140 | 56% | 37% |
| the same | 150 | 120 to 162 | 42% | 31% |
| and records stored by column | 200 | 170 to 193 | 53% | 29% |
| the same | 150 | 130 to 175 | 54% | 32% |

The last four of those also had the first rule for [starved holders](r5-starved-holders.md), which probably moved the turn. The final runs had its final form, and a load that rose over 9 s:

| build | offered | for | landed | the holder's goroutine | waits, ms |
| --- | --- | --- | --- | --- | --- |
| all but the checkpoint's changes, on a busy host | 200 | 20 s | 91 to 123 | 50% | p50 1,400 to 2,000 |
| all | 200 | 60 s | 131 to 200, and 162 on average | 58% | p50 1,075; a fifth were given up after 10 s. All 11.2 million rows were right. |
| all | 150 | 60 s | all | 40% | in each 5 s, p50 122 to 404 and p99 199 to 1,655. It was stopped before its check. |

**The target is missed.** In all three, the one reason for 429 that the status page gave was that checkpoints were not keeping up.
A table has one at a time, and its reading, encoding, storing and commit follow each other. The next step is to begin one while the last is being stored.

## Why there is still one goroutine

| option | verdict |
| --- | --- |
| A goroutine for each group, and one for uploads | Not built. A hot table is in one group, and its holder is seldom its uploader, so neither would have less to do. Stamps, lanes and roles are shared, so the simulator would need their new races too. |
| Take what needs no order out of the machine | Chosen. The machines stay pure, and the simulator prepares relays as nodes do. |

A hot table still shares each swap with its group's other tables, which wait for its bytes. Runs through gateways can't show that, since a bundle's writes are answered together.
[On separate machines](r5-peak-day-on-machines.md#a-second-look-at-the-last-two-runs) it seems to cost them 20 to 40 ms.

## What failed

Under seed 2403 the simulator panicked in `Prepare`. For an erased table that the catalog had forgotten, its store gave a nil manifest, where the real archive gives an empty one. No judge had ever looked at it.
