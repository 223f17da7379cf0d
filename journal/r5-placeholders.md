# A placeholder in the lane for each delete

## The problem

A delete was an anchor, so the appends behind it waited for its stamp. With a delete each second, the hottest table's p99 was 164 to 187 ms, against a target of 130.
A write is held up if its PUT ends during the delete's hold, its swap or its stamp. Those take about 100 ms together, so a tenth of the writes waited up to that much longer.

## Options

| | why not |
| --- | --- |
| Ask for the stamp sooner. | The stamp is a PUT of about 60 ms. By arithmetic that leaves p99 above 130, unless the hold costs nothing. |
| The delete rides as a pointer, with its rows' ids. | A delete by conditions must take every matching row before it, and those are known only at its swap. A replay has no conditions, so it would land a delete that misses rows. |
| **A placeholder.** | Chosen. |

Neither of the first two was built.

## The design

An append needs one thing of an earlier delete: that it takes a version number. Row ids, rejects' numbers and Kafka's offsets count what was added.

1. A holder that has a delete for a busy table sends an empty write through the lane. The removal waits for that, three times as long as for a missing convoy at most.
2. When the table's convoys get there, the removal goes on as before, with its hold. It lands with the placeholder's cursor and time, under the same conditions as a foreseen version.
3. Its record is an anchor's. So its client, readers and checkpoints wait for its stamp, with no change to any of them.
4. Only the holder remembers that appends need just the anchor before it. A new holder does not, which costs one wait.
5. If the catalog is lost before that stamp, a replay lands the placeholder: an append without rows, as an engine's empty commit makes. No one had been told of the delete, and its repeat lands.

The replay has no code for this, and no stored form is new. Updates add rows, and stay anchors. So do two deletes that meet at one placeholder, and a placeholder that no delete takes.
`spec/lanes.pml` fails without `delete_needs_place` or `reader_waits`. The case `holds-writes-behind-an-unstamped-delete` has a start and a restore land a placeholder.

## What it gains, and costs

Three alternating runs on a quiet 32-core machine, beside a cluster with repeats: `bench --plain-rate 0 --cloud --store-profile s3 --nodes 3 --retention 20s --warmup 5s --duration 25s`.
Each of the four hot tables has a delete a second. Waits are in ms.

| | p99 of all tables, from 10 to 15 s | from 15 to 20 s | the hottest's p99 over the run, with the store's slow moment | a delete's p50 |
| --- | --- | --- | --- | --- |
| before, `b2ff5e6d` | 142, 139, 132 | 145, 133, 122 | 253, 176, 173 | 380, 375, 382 |
| after, `dc4fc6e9` | 100, 100, 95 | 103, 102, 99 | 201, 199, 212 | 430, 443, 434 |

So a delete on a busy table takes one PUT longer. Over so short a run the slow moment sets p99, and that shows no gain.

So we ran it again with `--warmup 6s --duration 16s`, which ends before the slow moment, and the later build also for 55 s. That build has other changes too, and its two runs went side by side.

| | p99, hottest | p99, all tables | a delete's p50 |
| --- | --- | --- | --- |
| before, `b2ff5e6d`, 16 s | 142, 159, 150 | 127, 136, 134 | 351, 371, 351 |
| after, `87347c6e`, 16 s | 107, 106, 110 | 104, 101, 101 | 424, 434, 430 |
| after, 55 s, with expiry and the slow moment | **145**, 125, 114 | 112, 117, 108 | 449, 458, 449 |

The target of 130 is for the last row, and one run missed it on the hottest table. We don't know why. Three of the six short runs ended before every table had had an expiry, and no other check failed.

## What failed

At first the wait for a placeholder had no bound of its own. After a store had been slow it came to seconds, and in one seed of 10,000 a lost placeholder kept a table's deletes waiting for too long. On such a store a removal now does without.

Expiries took placeholders too, and the figures above are from then. The mixed history (seed 9404) found one whose version had the time of a placeholder from 0.2 s before its cut-off was chosen.
No row had gone early, but the history said so, and `as_of` would have hidden rows that were still young. An expiry is a plain anchor again. We did not measure what that costs.

## What is left

A delete could take the placeholder which another had asked for, and its time. [That is mended.](r5-refused-and-landed.md#two-smaller-answers)

The simulator's deletes have no holds, and its catalog does not go back while there are deletes. It does check a replay after the answers in those runs. Holds beside placeholders have only a unit test and runs on real processes.
