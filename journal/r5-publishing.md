# Publishing: snapshots that outlast garbage collection and the nodes

## The problem

Snapshots lived for 5 to 10 minutes. In a trial a Spark stream that had paused for 16 could not resume, and with the nodes off the bucket had no table that could be read rightly.
[The docs](../docs/engines.md#publishing) say what there is now. Of each set of options below, only the chosen one was built.

## One chain or two

| option | why not, or why |
| --- | --- |
| Let the loads' chain last. | Each load that finds new rows adds snapshots, and stores and sends the whole list. One dashboard would push a week's history out, or make it gigabytes. |
| Fold the loads' snapshots into the scheduled ones as they age. | A stream's own loads make the snapshots that it rests on, so it could not resume. |
| Only a separate chain, which grows by the rule. | A stream on `/iceberg` would gain nothing from the rule. |
| **Both: a separate chain, and a loads' chain that lasts within a bound.** | Chosen. It copies new rows twice. |

Both come from `draft`, so position deletes, keyed tables and altered columns needed no code of their own.

## What garbage collection spares

| option | why not, or why |
| --- | --- |
| Copy the table for publishing. | It doubles the whole table, and needs compaction and erasure of its own. |
| Delay all of the table's garbage by `keep`. | It keeps every manifest, index and short-lived file, and would have to drop all history for each round of erasure. |
| Read every snapshot's manifests at each pass. | Thousands of GETs for a table, every five minutes. |
| **Each new base notes which of the last one's files it lacks.** | Chosen. A pass reads one state and one manifest for each chain. |

The pointer's swap compares the epoch, so a publisher that has slept can't bring in a file that is gone. A collector that misses an object checks that the pointer has not moved, or it could take a newer chain's files for garbage.

## Erasure

The simple rule is to drop all snapshots that refer to a file with an erased row. But every base until a round's end does, behind its position deletes. Each round would then end every stream, even one that is up to date.
So only the snapshots that *show* the row leave the list. Later bases lose their files and manifests and stay listed, since no stream opens a base. Both go by the removal's epoch, so a collector needs no publisher for them.
The newest base never lapses. If publishing fails for days, erasure is late, as it is when checkpoints fail.

## The hint

The store has no conditional PUT that all kinds of bucket offer. So the catalog gives out each number, and any node can then write that file and the hint. A paused node may write an old hint, which the next round mends.
Until then a reader gets an earlier snapshot or a missing file. After a restore the hint leads back to the chain.

## What failed

- **PyIceberg read a table of 626 rows as empty,** in an independent check. Arrow asks for the hint's size and then for that many bytes. When 9 became 10 in between, it read 1. Numbers now begin at 1,000,000,001, so the hint never grows.
  The case is `a-longer-hint-leads-an-engine-to-the-first-snapshot`.
- Apache's server can't load a table whose metadata file is gone, so after a long outage a node could not have told that the table was its own. It now looks for its own prefix in the error.
- Spark reads `version-hint.text` only through Hadoop's file system for S3, which the tests don't install. They register the file that the hint names in a JDBC catalog instead.

## What it adds

One kind of catalog key, and three kinds of object: the state, the numbered metadata and the hint. The rule is two of the table's properties, so it needs no new stored form, and a restore brings it back.

## What it costs

[The docs](../docs/performance.md) have the figures. They come from the objects in the bucket after one run, before any was collected. Replaced files were counted only for the published chain.
An ordinary Iceberg commit with a hint takes five PUTs, and ours took 13 and 28. Of the busy table's 337, 187 were copies of rows, since a load copies 128 writes to a file in order to be quick, and each chain makes its own.
Larger copies, shared by both chains, would save most of those. That was not built. Nor did we run more than a few dozen publications, so an engine's time on a week's metadata is unknown.

## The tests

Four planted faults were each caught: no check of the epoch in the swap, no spared files, no clock beside the epochs, and no lapse of bases. The last shows only in `test_published.py`, which searches every object for the erased value.
