# The peak day on separate machines

## The question

A third of the peak day takes 23 of one machine's 32 cores, so the whole of it can't run there.
Do twelve nodes of eight cores carry 100,000 writes a second, half on one table, beside the lookups and followers? If not, which part stops them first:
the hot table's holder, uploader or owner, or the catalog? Those do not shrink with more nodes, and a third of the load leaves all four with room.

## Method

22 virtual machines of eight cores: twelve nodes in three zones, three catalog members, the bundled store with `--store-profile s3`, and six generators.
Nodes had default settings, TLS and `--catalog-latency 5ms`. Each generator ran `bench --peak-day --plain-rate 0 --share-read-back --duration 50s` as one of six shards.
The depots shared one token and about 96,000 connections.

The network is tunnelled, with round trips of 2 ms, and the tunnel took half a core of each node. **The hosts took up to half of a machine's time,** by its kernel's count of stolen time,
and a fifth or more from several nodes in every run. So these runs show what stops the load, and say little about p99 on steady machines. **Each row is one run.**

## The runs

| build | load | writes a second | p50 / p99, ms | check |
| --- | --- | --- | --- | --- |
| `e2136dd8` | all at once, with 6,000 followers | about 64,000 | 10,000 / 25,000 and more | stopped before it |
| with [shared catalog reads](r5-catalog-load.md) | the same | about 65,000 | 11,900 / 24,600 | **failed:** see below |
| with records by column, [a cheaper holder and longer checkpoints](r5-hot-table.md), and cheaper Parquet | a ramp of 15 s, and 1,000 followers | **100,000** | in spans of 5 s from the 41st second on: 171 to 328 / 451 to 3,392 | stopped at its last table |
| the same | the writes alone | 100,000 | 169 / 2,572, and in the last six spans 154 to 163 / 262 to 395 | held |
| the same | half of everything | 50,000 | 137 / 1,144; 2% of the lookups failed | held |

The waits are those of one shard. For the last three runs the other five shards' reports were lost with the machines, so "held" is of a sixth of the writes.
The third row changed the build and the load together, so it does not show what either gained alone. **The target of 150 ms is missed in every run.**

## What stopped it

1. **The catalog's leader sent 125 to 162 MB a second,** since every node got nearly every version record, at over 100 bytes a write. Swaps took 35 to 121 ms, and the hot table's holder made 6 to 8 a second.
   In the third run swaps took 16 to 20 ms. The leader still sent 100 MB a second, and as much with no reader at all, so that is the version log's watch, which all twelve nodes had open.
2. **A write's commit took 57 to 86 ms** in the later runs, which is four swaps' time, and its upload 95 ms alone or 135 beside the reads. The one store's machine then sent 177 MB a second and lost a quarter of its time.
3. **Every later run had a spell of 15 to 30 s with waits of seconds,** from 15 to 25 s after its start. We don't know why. The nodes' heaps grow by gigabytes then, which on these machines
   may cost faults on the host, but that was not tested. No node was evicted.

No node's process used more than 3.2 of its eight cores.

## A second look at the last two runs

This is from their metrics and one shard's report. The run on one machine that would test it has not been made.

**The spell** began in the 12th second with the writes alone, and in the 25th at half the load.

- With the writes alone, waits rose four seconds before the first 429, so refusals did not start it. All of the 16 busiest tables had it.
- In that run a turn moved. One node had made 818 swaps, which is about 16 s of them, and held nothing afterwards. Its own clients had the worst p99, 4.2 s against 0.8 to 3.0, and it had grown to 3.9 GB.
  If that build had the first rule for [starved holders](r5-starved-holders.md), the rule may have moved it. No turn moved at half the load.
- In both runs a second uploader began during the spell, going by the counts of packs, and nearly every node stored a few packs itself. That would explain why they all watched the version log.
- The largest node went on growing for 10 s after the spell at half the load, so growth alone does not explain it.

**The commit** was no wait for stamps, since over 99% of versions were foreseen. Each holder had a swap in flight for 77 to 88% of the time, so a write waits about 1.4 swaps, or 22 ms of the 58.
The rest is not measured. The likeliest part is the wait for earlier convoys, whose PUTs may end later than a write's own.

**The hot table probably slows its group.** The busiest tables' p50s fall into sets: 164 to 171 ms beside the hottest's 183, and otherwise 129 to 146. At half the load it is 136 to 138 beside 145, and otherwise 105 to 116.
The report does not say which group a table is in.

## The failed check

In the second run each generator's first follower of the hottest table was still far behind 15 s after the last write, and four of five had no version at all. No write was lost or doubled.
That follower hangs up every 2 s and resumes from its last mark. By a reading of the code, a stream that is catching up sends no mark until it reaches the head, so one that needs more than 2 s never gains ground.

## Faults of the generator

- Each shard ran all 1,000 followers. They now share them.
- Each shard made all 10,000 tables, which took 90 s. Each now makes its share.
- A pool that grows on demand answered a hiccup with thousands of handshakes. The peak day's pool is now open before the load.
  Before that, a third of the peak day on one machine (`--scale 0.33 --nodes 4`, 15 s) had a p99 of 476, 2,167 and 2,341 ms, with the generator over 500 ms late in the two worse runs.
  `52f489f5`, in turn with those, took only 11,600 to 22,800 of the 33,000 writes a second.

## Not run

The hour, the burst, any fault, and a token for each depot.
