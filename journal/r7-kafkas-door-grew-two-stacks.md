# Kafka's door grew two stacks for each batch

**How it showed.** A write through Kafka's door cost 327 µs where one over HTTP cost 246. Each batch started a goroutine that waited for its write, one that answered, and a context with a deadline.
In a profile of one node at 2,000 batches a second, that context took 3.3% of the CPU, and growing stacks 3.4%, mostly in those two goroutines.

| option | verdict |
| --- | --- |
| The answering goroutine concludes the write too | Not built. While it waits for a slow client or a JoinGroup, later batches would keep their room in the account, and their streams would not learn that they had ended. |
| One timer for each connection, and only the sending on a borrowed stack | The stack still grew, now inside the timer's `select`, below a large frame: 2.5%. |
| **The goroutines only wait, and all else runs on [borrowed stacks](r5-cpu-of-a-write.md)** | Chosen. |

These are three alternating runs of 12 s each, on a machine that was busy with other work. So the shares say more than the microseconds.

| | before | after |
| --- | --- | --- |
| growing stacks, % of the node's CPU | 4.9; 2.0; 5.9 | 1.5; 1.0; 0.9 |
| concluding and answering, % | 13.6; 11.8; 16.1 | 12.3; 10.8; 8.0 |
| µs a batch | 393; 308; 398 | 323; 303; 369 |

**The wrong guess** was that this is most of the gap. It is a few percent. About half of the answer is its system call, and both goroutines are still started.
