# The S3 client

## The SDK's client, or only its signer

Every write costs a PUT, and a node's whole budget is 2 ms of CPU a write. We ran both against the
bundled store (commit `fa671d1`, `experiments/storefront`): 256 clients putting 4 KiB and getting it
back, 8 cores of a shared machine, three alternating runs of 5 s.

| client | client CPU a request | server CPU a request | requests/s |
| --- | --- | --- | --- |
| `service/s3` | 210 · 240 · 209 µs | 149 · 155 · 149 µs | 33,900 · 18,000 · 33,200 |
| its signer over `net/http` | 100 · 104 · 98 µs | 120 · 126 · 117 µs | 44,700 · 35,200 · 45,900 |

We need four operations, so we kept the signer and the credential chain and wrote the requests. An
earlier trial had promised 52 µs; we didn't get that. A quarter of our 100 is system calls and an eighth
is signing.

## Decisions that are easy to get wrong

- **Only `NoSuchKey` means "not there".** A missing bucket or a proxy's 404 is an ordinary error.
- **A try has 2 s, plus a second for each 4 MiB.** A failure is tried five times in about 0.3 s, a timeout
  only twice, so a hung store is an error after 4 s and the write is refused while its client still waits.
- **`net/http` may read a body after it has returned.** Callers reuse their buffers, so small bodies are
  copied and large ones are read behind a lock.
- **The credential chain ends at EC2's metadata service**, which off EC2 takes seconds to say no. With an
  `http` URL and keys derived from the cluster's secret, we skip it. We also fall back on those keys when
  the store doesn't know the chain's: otherwise anyone with `~/.aws/credentials` could not run `up`.
- **A PUT is covered by its signature, and a whole GET by S3's CRC-32C.** S3 has nothing for a range, so
  the readers of ranges check their own checksums.

## Hedged GETs

A read that needs 50 objects waits for the slowest. `store.Hedge` sends a GET again once it has taken
longer than 90% of recent ones. The percentile is tracked by nudging one number up or down, with no
histogram, and a budget holds second requests to a fifth of all when the whole store turns slow. The loser
is not cancelled, because that would close its connection.

On a virtual clock, with 10,000 GETs drawn from our cloud latency (`TestHedgeCutsTheTailAtAnyLatency`):

| median | p99 | p99.9 | more requests |
| --- | --- | --- | --- |
| 25 ms | 125 → 92 ms | 216 → 114 ms | 10.5% |
| 100 ms | 500 → 367 ms | 865 → 453 ms | 10.6% |

This assumes that two tries are independent, which our imitation makes true and a real store only partly.
