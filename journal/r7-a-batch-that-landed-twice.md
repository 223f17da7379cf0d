# A Kafka batch that landed twice

## The problem

In [throwaway runs of the simulator](r7-a-holder-that-is-behind.md#a-second-look), 14 of 1,200 said that a Kafka batch had landed twice, each with a catalog that goes back. No ordinary seed had both producers and rollbacks.

## The verdict

**The 14 reports were almost certainly the checker's fault. But a batch could land twice in another way, since before `4b71e2c3`.**

The scripts are gone, so those very runs can't be played again. New draws of that kind gave the same message in about a third of all seeds. The checker remembered a landing that the catalog had forgotten, and so took the replay of that version for a second one.
Now a rollback takes back a batch's landing, and every acknowledged batch must be in a table after the replay. `TestSeedsWithKafkaProducersAndRollbacks` draws that, with renames that are forgotten too, and for two seeds in three with swaps of 600 or 1,200 bytes and events that stand in line.
In 3,000 seeds, with 435,000 batches and 13,000 forgotten versions, no batch was doubled, lost or out of order. That was before the fix below, and 3,000 more held after it.

## The real one

It was found by reading what a replay assumes. When a topic passes to another table, its producer's next batch is in the middle of a stream that this table does not know.
The door reads the table's version, say 10, and sends the batch with leave to resume the stream *unless that has had a write after version 10*. The first landing ends that leave for all repeats.

But version 10 could be an anchor without a stamp, such as a checkpoint. If the batch and its repeat were both in packs when the nodes crashed, and the catalog went back to version 9, the replay landed the batch as version 10. That is not after 10, so the repeat landed too.
The producer's next retry was acknowledged, and the table had its records twice.

`a-replay-lands-a-resumed-kafka-batch-twice` showed that on real processes, in each of three runs of `4b71e2c3`, and on the code before the fix. In the simulator it is `25-a-resumed-batch-and-its-repeat-meet-in-a-replay`, with the planted bug `UnstampedHead`.
No drawn seed has found it, since a busy cluster stamps its anchors within a few ms.

| option | verdict |
| --- | --- |
| Keep such writes out of lanes | Not enough. A node that outlives the rollback would still forward one with its old number. |
| Have the judge hold back a write whose number is above the table's head | Not enough. A copy without that leave could land first, under a number that is given out again. |
| **Read the version as a reader does, which waits for its anchor's stamp** | Chosen. It is the rule that all else follows: nothing acts on a version that the catalog may forget. |

It costs a stamp at most, for the first batches on a connection of a producer that is older than its topic's move. The only other source of that number is the answer "superseded", which already waited for its stamp.

## Wrong turns

- The simulator first sent a step's swaps ahead of its other effects, as `SendSwap` does. The checks learn of a write from those effects, so they reported swaps with writes that no one had sent.
- Three of the 3,000 seeds waited over 15 s. They had swaps of 600 bytes and a catalog 430 to 570 ms away, which is about ten writes a second for a load of 40. Such draws now have a catalog that is 60 ms away.
