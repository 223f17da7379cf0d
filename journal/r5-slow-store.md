# A slow store is waited for

## The problem

A store that was 2.5 s slow, or whose proxy took 5 s to take up a connection, got no write through, although at 1.5 s writes were only slow.
The client hung up after a fixed 2 s. So it never saw an answer, and never kept a connection. The write machine called the store lost after 2.5 s without a success.
A node must still refuse writes within 5 s of really losing its store.

## The options

| option | outcome |
| --- | --- |
| Longer fixed timeouts | Not built. It moves the cliff, and breaks the 5 s. |
| Double the timeout after each failure | Not built. Each step throws away a connection that was nearly made, and an outage leaves long timeouts with no evidence for them. |
| A separate, patient HEAD | Not built. It says nothing of a store whose PUTs alone are slow, or of a narrow link. |
| **Let late requests linger, and learn from their answers** | Chosen. Callers still get an error from a hung store after 4 s. Patience grows only on evidence. |

The machine's `lostAfter` did not have to grow. Probes overlap, so a store of any latency answers one each second, and silence still means loss.
Writes only had to be probed at rest while they are slow, which costs each node one PUT a second for that time.

## What each step gained

The floor is two requests in a row, for the pack and for its stamp: 5 s at a delay of 2.5 s, and 12 s at 6 s.
All runs had three nodes, on a machine with a load of 150 to 250. Each figure is one run.

| step | fault | before it | after it |
| --- | --- | --- | --- |
| lingering, learned timeouts, and probes at rest | 2.5 s slow, 5 writes/s | no write | median 5.1 s, worst 9.8 and 10.2 s |
| the same | 5 s to connect | no write | median under 0.05 s, worst 5.8 and 6.2 s |
| a late look at a pack store goes on, and a slower answer is believed at once | three pack stores 2.5 s slow, 20 writes/s | 27 of 661 writes over 15 s | median 5.3 s, worst 8.5 s |
| admission leaves out the writes that are in a slow store (run together with the last step) | 6 s slow, 20 writes/s | 429 after the first 15 s | no refusal, median 12.6 s, worst 18.8 s |

A later run had a worst wait of 11.4 s with pack stores, and a median of 13.1 s at 6 s.
At 500 writes/s and 2.5 s, the median was 6.4 to 7.1 s and the worst 10.3 s. Of 22,011 attempts, 2,077 got 503 and 1,039 got 429.

## Wrong guesses

- That the two timeouts were all. Markers, notes of alterations and revocations, dedup indexes, stamps, looks at pack stores and admission each had a limit of their own. Most now use `store.WithTimeout`.
- That a moving average would do. It took several late answers to catch up, and a pack store was away for each.

## Still open

- At 500 writes/s the median is about 1.5 s above the floor. By reading, the uploader's estimate of latency moves by 1/64 for each pack, so its window leaves in a bunch for a long time.
- A request to the Iceberg endpoint still has a fixed minute, and a write that waits for a dedup index is answered after 10 s. Both can be repeated.
- Each request now has a goroutine of its own. In four alternating runs of PUTs of 4 KiB to an empty handler in the same process, one took 157, 152, 138 and 132 µs of CPU before, and 149, 162, 151 and 165 after.
