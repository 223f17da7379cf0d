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

All runs were on an overloaded machine, where a write took 170 to 410 ms before the fault.

| | refused | longest wait in s, in the pause and the restart |
| --- | --- | --- |
| before | 29,027 | 22.7 and 33.7 |
| before, only the pause | 23,219 | 43.5 |
| now | 252; 1,114 | 18.7 and 39.9; 19.4 and 30.5 |
| now, with 100 producers at 500 writes a second | 15 | 7.0 and 9.4 |

`batches-behind-a-missing-one-are-refused` had 465 of 2,800 batches refused by `4b71e2c3`, and now has none.

**The refusals are gone, but the 15 s were still missed.** In both runs of the whole load a write took about 400 ms before the fault, which is twice the time between a producer's batches. It has not been run on a quiet machine.
A stream that falls 10 s behind loses its waiting batches, and must write each again. Keeping them for longer [was tried, and kept other writes out](r4-34-kafka-backlog-drained-one-by-one.md).
