# Paced writes wait only with those of their size

**The problem.** A client that slows others is paced: its writes wait in one queue for an allowance of bytes. A body of 1 MB takes all of the least allowance.
A Kafka connection begins its batches one after another, so each of 80 small retries waited for the loader's bodies ahead of it. A failed one also slept 400 ms in the connection's reader.

**The options.** Waiting outside the reader would let batches reach `kafka/order` out of turn, and was not built. Letting small writes skip pacing would let a flood of them through.
So there are four queues, by size, each with the whole allowance, and the controller counts their sum. A failed batch keeps its share for 400 ms without holding the reader.

Seconds from the pause to the last acknowledgment, in alternating runs on a machine with a load of 150 to 320. The cases themselves wait for the first 5, and allow 15.

| case | before | after |
| --- | --- | --- |
| `paced-kafka-retries-sleep-one-by-one` | 5.3, 15.3, 7.0 | 5.3, 5.4, 5.3 |
| `paced-kafka-retries-sleep-after-a-rotation` | 25.1, 14.8, 10.2 | 12.6, 8.7, 7.2 |

The two changes were not timed apart. In the second case each retry is still looked for in the former table, one after another, which probably takes the time that is left.

**The cost.** A flood that uses all four sizes can't be held below four times the least allowance, which is 3 MB.
