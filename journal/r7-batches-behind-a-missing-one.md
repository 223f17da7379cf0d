# Batches behind a missing one were refused

## The problem

With 300 Kafka producers on one table and a catalog that was 60 ms away, a node's pause held writes for over 20 s, in `4b71e2c3` too:

```sh
turntable bench --single-table --door kafka --kafka-producers 300 --rate 1500 --nodes 4 --cloud --catalog-latency 60ms --faults pause,restart --plain-rate 0 --probes=
```

The benchmark's producers send a quarter of their batches to the paused node. The batches behind those wait at the holder, land with the missing one, and [their retries are answered at once](r4-34-kafka-backlog-drained-one-by-one.md).
But the record showed that most were refused, 29,000 in one run. Each of those then costs its producer a whole write, one after another. That took 130 to 400 ms, and a producer's batches were 200 ms apart.

## The cause

Admission leaves out the writes that wait for an earlier one. But a holder says so only when a write is forwarded again, half a second or more after it began.
Since hardly any write finished, the queue's limit fell to 192. A node got 375 writes a second, so the newest alone passed that.

| option | verdict |
| --- | --- |
| Have the holder say so at once | Not built. Batches overtake each other for a moment all the time, and each would cost a message and get the shorter deadline. |
| **Take the last 1.5 s of writes to be early too, but at most as many as are known to be** | Chosen. It changes nothing while none is early, and the room in bytes still bounds them. |

## What it gains

All runs shared an overloaded machine with other work. "Before" is `4b71e2c3` or the code before this change.

| | a write before the fault, p50 in ms | refused | longest wait in s, in the pause and the restart |
| --- | --- | --- | --- |
| before | 158 | 2,674 | 8.6 and 9.8 |
| | 156 | 18,155 | 18.1 and 28.9 |
| | 181 | 29,027 | 22.7 and 33.7 |
| now | 157 | 8 | 6.8 and 6.9 |
| | 129 | 13 | 7.0 and 7.4 |
| | 130 | 23 | 12.5 and 43.7 |
| | 373 | 252 | 18.7 and 39.9 |
| | 412 | 1,114 | 19.4 and 30.5 |
| now, with 100 producers at 500 writes a second | 255 | 15 | 7.0 and 9.4 |

`batches-behind-a-missing-one-are-refused` had 465 of 2,800 batches refused by `4b71e2c3`, and now has none.

**The refusals are gone, but three runs of five still missed the 15 s.** In two of those a write took twice the time between a producer's batches, even before the fault. The third was not traced. None was on a quiet machine.
A stream that falls 10 s behind loses its waiting batches, and must write each again. Keeping them for longer [was tried, and kept other writes out](r4-34-kafka-backlog-drained-one-by-one.md).
