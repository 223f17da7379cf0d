# The first cases, played again unchanged

This round began with 177 cases, which showed its bugs at `08d015a`. Those in [test/cases](../test/cases/README.md) are copies, and a few have been edited since.
So the first ones were played against `5ad0b924`, unchanged and with their own harness and judge, five at a time. The machine has 32 cores, and its load average was between 27 and 291.

**172 held at the first try, two showed known issues, and three could not be played to their end.** None showed a new bug, and no code was changed.

| case | what happened | why |
| --- | --- | --- |
| `kafka-paused-node-holds-producers` | Java's producer waited up to 35 s, and librdkafka 61 s. | A [known issue](r4-34-kafka-paused-node.md). |
| `librdkafka-doubles-a-record-after-a-timeout` | One record landed twice. | A [known issue](../README.md#known-issues). |
| `mixed-history-checker-catches-forgeries` | At a load of about 200, its 15 s of record had no write of the kind that it forges. A second try caught all 22 forgeries. | The record is too short for a busy machine. The copy [records 30 s](2-changed-tests.md#round-4). |
| `kafka-batch-lands-again-after-4096-renames` | It ran out of its 300 s, at a load of 150 to 280. A second try, at 75 to 180, held in 265 s. | It makes 4,100 renames one after another. |
| `kafka-plain-producer-loses-repeated-values` | It ran out of its 600 s twice, the second time after about 20,000 batches. A third try, on a later commit and with its files in memory, held. | It sends 33,000 batches one after another, and so needs 55 a second. |

The last two are bound by the time of one commit. Their loops were timed with both builds side by side:

| load average | batches a second, `08d015a` | `5ad0b924` | renames a second, `08d015a` | `5ad0b924` |
| --- | --- | --- | --- | --- |
| about 200 | 31 to 46 | 21 to 27 | 15 to 20 | 13 to 15 |
| about 65 | 49 to 61 | 35 to 41 | | |

So the old build was also too slow for the batches, or barely fast enough. The new one makes a third fewer, which fits [the cost of the stamps](r4-35-costs.md), though that was not traced.
Their copies have the same limits, so they too can run out of time on a busy machine. So can `scattered-deletes-take-a-node-over-its-memory`, which held after 864 of its 900 s.

Two kinds of pass say less than they seem to:

- `kafka-plain-producer-reordered-when-a-node-joins` demands order only if every record was acknowledged, and 13,650 of 18,000 were. No partition was out of order, and [its copy](2-changed-tests.md#round-4) always demands that.
- The four mixed histories held under the first judge, which excuses nothing. They did not happen to meet the known conflict of a delete with an update, which other runs of their seed have met.

Each case that held was played once, and a few of them miss their bugs now and then.
