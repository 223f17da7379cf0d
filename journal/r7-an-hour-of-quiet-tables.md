# An hour of quiet tables

## The problem

On the peak day, quiet tables' checkpoints doubled in the eighth minute. Short tails wait ten times as long among 10,000 tables, but only while the catalog has under 60% of its room for definitions, which is 512 MiB.
A million tokens take half of that, and the tails and unfolded swaps the rest. The slowdown fell from ten to none between 60% and 85%, in a catalog that had used a twentieth of its quota.
And the peak day lay in the middle of that slope. Each minute's new size would then make a wave of checkpoints, which shrinks the catalog, which lets tails grow again. No run lasted long enough to show the second wave.

## The options

Packs go only once every table has had a checkpoint, and the peak day stores 140 MB of them a second or more. So slow tails save PUTs, and cost room in the store and time in a restore.
`TestCostOfThePeakDaysQuietTables` runs the scheduler and the collector in virtual time, for all but the 300 busiest tables. Those make 17 checkpoints a second by arithmetic, whatever the slowdown.

| slowdown, in minutes 20 to 40 | PUTs a second | in the worst 10 s | versions in tails | packs stay for up to |
| --- | --- | --- | --- | --- |
| ten | 42 to 47 | 55 | 650,000 | 38 minutes |
| **three** | 80 | 95 | 346,000 | 14 minutes |
| none | 191 | 214 | 172,000 | 6 minutes |

A step from ten to three in the eighth minute made 143 PUTs a second at worst, and a step to none 334.

We chose three, and reach it at 60% of the room, so that the peak day is beyond the slope from its first minutes on. It is given up only when the catalog has 60% of a quarter of its quota, or the peer cache is 60% full. With etcd's own default quota of 2 GiB, that is the rule as it was.
Packs are now marked as often as the present slowdown suggests, and not the largest, so they go in batches of 90 s and not of five minutes. The bound on [a wave](r7-a-wave-of-quiet-checkpoints.md) follows it too.

## What else first happens after the tenth minute

We went through maintenance's code for this. None of it has been seen at the whole load.

- **Once any node has left, each process that first gets the cluster's jobs marks old packs in hindsight.** That read all 10,000 tails, and saved each that had a foreseen version, which is nearly all: 20,000 PUTs, four at a time.
  By arithmetic that is eight minutes of a ten-minute shift, in which the node takes no other mark, so packs would have stayed for 40 minutes. It now saves only the tails that a mark at that time would have waited for, and in a cluster's first 36 minutes it has nothing to do.
- **A restart of the node that has those jobs loses its pending marks.** Packs then stay for about 25 minutes, once.
- **From the 21st minute on, one node sweeps the tables' objects** every 5 to 15 minutes. It reads 10,000 manifests, 16 at a time, and asks the catalog once or twice for each table that has garbage.
- **At about the 30th, the hot table's lookup indexes are merged** into one of 128 files. That is streamed in slabs of 4 MiB.

On twelve machines at the whole load, all tables together made 24 to 57 checkpoints a second from the 4th minute to the 12th, for each 30 s. The catalog had 57 to 67% of its room.
