# Measuring the whole cost

The first round's benchmark reported waits, PUTs and CPU. It counted a listing as a GET, and counted no bytes, so a design could
look cheap by spending what was not measured. Its imitated store had a long tail and independent requests, which flatters hedging.
So before the write path changes, the benchmark reports [a bill](../docs/reference/bench.md#the-bill), and the store has `--store-profile s3`.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Which cores are billed? | Those that the nodes and the catalog kept busy. | Cores provisioned would only repeat `--nodes`. The bill's CPU is therefore lower than real machines would cost. |
| Where are bytes counted? | On the connection, below TLS. | Counting messages would hide the overhead of sending many small ones. |
| A counter that an older binary lacks | Its figure is left out, and the bill is marked as a lower bound. | Reporting 0 would make the older version look free. |
| When is the store's slow moment? | 30 s after its start, and each minute from then. | By the wall clock, a short run would meet it or miss it by luck. |
| Peak memory | The kernel's high-water mark, set back after the warm-up. | Samples every five seconds can miss a compaction. |
| `--node-cores` | Each node has its cores to itself, and all else runs on the rest. | `GOMAXPROCS` alone limits neither the kernel's work nor what else runs there. |

The 200 plain commits a second are in the catalog's and the store's CPU. That matters more the fewer transactions
the cluster itself makes, so take those two figures from a run with `--plain-rate 0`.

## The generator's own CPU

At 22 times the load it shares 32 cores with the cluster. We ran it at 66,000 writes a second against a stub that answers
after 60 ms, in three alternating runs of 4 s, on a machine that other work kept overloaded.

| | CPU a write, ms | its own lateness at p99, ms |
| --- | --- | --- |
| `3bdab03` | 0.053, 0.079, 0.082 | 67, 2.6, 2.2 |
| now | 0.037, 0.041, 0.037 | 6.1, 1.8, 1.8 |

In the first pair both were still catching up with their warm-up. The new figure is about 2.5 cores.

We guessed that making rows and parsing answers were the cost. Formatting each second once took a body from 2.8 to 1.6 µs. With that,
recognising the usual receipt by its bytes, and reusing goroutines, one run went only from 0.081 to 0.072 ms. A third of what was left was Go
waking idle threads, and the larger gain came from running the load on five cores of the 32. The largest part now is the system calls
that send and receive. We did not try replacing the HTTP client.
