# Deletes, erasure and retention

Nothing could be removed, so a mistaken load was permanent and a customer's data could not be erased. [The page for users](../docs/tables.md#deleting-rows)
says what was built. This one says why. Options without figures were ruled out by argument, and not built.

## Exact counts when deletes overlap

A delete names rows by id, so it cannot conflict with an append or a compaction. But two can name the same row, and both `rows` and the table's count must be exact.

| option | why not, or why |
| --- | --- |
| Refuse a delete if another has landed since its search, and let its node subtract and try again. | A slow node starves behind a stream of quick deletes. |
| Let the holder read all earlier deletes from the store. | A swap would wait for the store. |
| Keep the unarchived deletes in the root. | Every write's schema lookup and every read would carry them. |
| **The holder subtracts the deletes that landed after the version that was searched.** | Chosen. It has those records anyway, for the dedup index. |

The holder can't tell if a checkpoint has archived one of them, or if one was large and another holder landed it. It then answers *outdated*, and the node
intersects its bitmap with what the table still has. That is no new search, so the window in which it can happen again is one catalog read and one forward.
An outdated entry may still sit in another holder's queue, so all tries carry one name, and a failure after one is an unknown outcome.
In 200 seeds of the simulator, whose checkpoints and handovers are far more frequent than real ones, 30,211 deletes landed, 7,654 of them overlapping, for 5,394 outdated tries.

At first a table got one version in a swap, so deletes took turns with its writes and queued with its checkpoints. The simulator showed them waiting
over 15 s once the catalog was slow (seeds 63 and 107 of `TestSeedsWithDeletes`). Now a swap takes up to 32 of a table's removals, each as a version, and then its writes.

A bitmap over 8 KiB goes into a pack, like a write's rows, which gives it epochs, garbage collection and restores for nothing. The holder gets it in the forward too.
That bounds a delete at 2 MiB of ids, half of the largest peer message. Lifting the bound needs a holder that fetches bitmaps beside its swaps, as it does archived names.

## A repeat, without a digest that can be guessed

A repeat under one key must get the first answer, and another predicate must be refused. A parcel id has few enough values to guess from any plain digest,
and records stay in the history for ever.

- No digest: a reused key would be told that rows were deleted which are still there.
- A digest under the cluster's secret: whoever is asked to erase has that secret.
- **A digest under a random key, which is an object that nothing refers to.** Garbage collection deletes it after at least 45 epochs, which is later than a name may be forgotten (34) and earlier than erasure's deadline (120).

That costs a PUT for each delete. The same object, written before the commit, lets a restore see that a delete was begun which it cannot bring back.
The answer's count is read from the record, so the dedup index did not change.

## Erasure in rounds

We could have let every compaction drop deleted rows. Then an earlier version would show whichever of them happened to be in undata files, and a long read could
not know what it had missed. Instead one checkpoint hides all the rows of a round from every version, and the files follow. A read that has to move to newer files
compares two numbers in the manifests, and fails if rows of its version may have gone. Its place is now a row id, not a count of rows within a version.

The missing ids of a rewritten file are in its footer. In the manifest they would be rewritten with every checkpoint, and a column of ids would cost every file something.

Two things were found by looking for the value in every object, or on the way to it:

- **Old manifests keep bounds alive.** A checkpoint's history shares an object with its manifest, to save a PUT, and a parcel id is often a file's bound. So the end of a round
  copies those segments out. Without that, `TestErasureLeavesNoValueAnywhere` finds the value in a manifest after the deadline.
- **An epoch lasts longer than `--epoch-length`.** The node that advances it hears of its own advance only with a heartbeat, so epochs of 100 ms lasted 500 ms.
  The first version of the test counted in epochs (68 of 120) and passed, though it took about a minute against a deadline of 48 s. Now it goes by the clock, and if the deadline is tight nodes ask the catalog
  for the epoch: 62 epochs, and 31 s. We did not do so always, since it costs reads and would shorten every other wait that tests count in epochs.

## Retention

An expiry is a delete whose predicate the owner makes up, so it shares the search, the counts and the position deletes. A file whose bounds show that all its rows
are old is not read. The record carries the rule, so an expiry that was found under a rule that has since changed is refused, and the time from which it is due, for which the holder waits by its own clock.

Dropping only whole files would be cheaper. But a small table is one file that never expires whole, and one null would keep a whole file for ever.
Waiting for erasure's round would keep a table at its size plus two days. So expired rows are hidden at the next checkpoint, and a file is written anew once half of it has expired,
unless it is the oldest of many and will soon go whole. In `TestATableAtSteadyLoadStaysLevel` the peaks of three successive windows were 496, 533 and 473 KB, in 54, 57 and 53 objects.

## Iceberg

A load that finds removed rows adds an `append` of all new rows and then a base with position deletes. Adding only a delete file would be cheaper, but every
later append would have to carry the list, and files that erasure has replaced would stay in use. The price is a base for each load of a table with constant deletes.

Spark's streams read a snapshot's files without applying deletes. So the oldest base is not called an `append` while it has any, and a new stream fails instead of getting deleted rows.
Spark's changelog scan refuses snapshots with delete files, but we expect it to misread one that only drops whole files. That is untested and not mended.

parquet-go always writes page indexes, with shortened bounds. The model-based test refused them, so delete files go through the same splicer as data files.

## Figures

All are from a shared machine of 32 cores with a load average of 80 to 200, on three nodes at cloud latency.

- **Deleting one parcel** from the hottest table at the Harrowgate load, once a second for 40 s, with retention of 20 s on the four hot tables:
  medians of 191 and 143 ms in two runs, and at worst 402 and 299 ms. The target is 1 s. The table was under a minute old, so this says nothing of a search through thousands of files.
- **Writers' p99** in those runs, in windows of 5 s: 68 to 234 ms and 60 to 120 ms, against 64 to 89 ms and 60 to 102 ms in the runs between them without removals.
  That is too noisy to show that it rises by a tenth at most, and it does not rule out more. It needs a quiet machine.
- **A large delete:** 7 million of 20 million rows, scattered at random, took 1.9 s, and all 10 million at once were refused. The next Iceberg load took 1.8 s.
- **Erasure** with epochs of 100 ms and a deadline of 12 s took 9.5 s.

## Planted bugs

| bug | caught by |
| --- | --- |
| the holder overlooks one delete | `TestAHolderThatOverlooksADeleteIsCaught` |
| a read goes on in files from which its rows were erased; a rewritten file stays in its manifest chunk; a file forgets its holes | `TestRemovedRowsGoAndNoOthers` |
| segments stay in old manifests' objects | `TestErasureLeavesNoValueAnywhere` |
