# The bundled store

## The problem

`turntable up` needs an S3 server, and promise 1 rests on it: an object must be durable before it
is acknowledged, and before it is visible (or a reader could see what a power cut then takes away).
The servers that we could embed don't do that. versitygw's file backend never calls fsync;
SeaweedFS doesn't by default and brings 245 modules; gofakes3 checks no signatures. The load is
odd too: tens of thousands of objects of a few kilobytes a second, nearly all deleted minutes later.

## How objects are kept

A file per object needs an fsync of the file and of its directory for each PUT. An early trial of
that gave 12,000 PUT/s on 32 cores and 2,900 on two, and the rename still showed an object before
it was durable. So we wrote a log (`internal/local/objects/disk`): whatever arrives during one
fsync shares the next, and enters the index only afterwards.

- **Objects over 1 MiB get their own file**, so that a 128 MB merge doesn't sit in a small PUT's batch.
- **A CRC every 16 KiB**, so that a ranged read is checked without reading the object.
- **Reclaiming takes only the oldest segment.** Taking the emptiest would copy less, but then a
  tombstone has to be kept for as long as any older segment might hold its key. Packs die in the
  order they were born, so the oldest segment is nearly always the emptiest anyway.
- **A torn tail is told from damage.** Cutting the log at the first bad record would turn one flipped
  bit into the silent loss of everything behind it. Each record says where its batch began, so a bad
  record with a *later batch* behind it is known to have been durable. What remains ambiguous is
  damage to the very last batch before a crash.
- **A failed fsync is not retried.** The batch is truncated away and refused; if that fails too, the
  store takes no more changes until it is restarted.

With 3 million objects of 200 bytes (one run, 4 cores, a shared machine): 156,000 puts/s below HTTP,
531 MiB of index, 0.3 ms to list 1,000 keys from the middle, 3.6 s to recover, 340,000 deletes/s, and
861 MiB of log down to 30 MiB three seconds after the last delete.

## Which HTTP front

The plan was versitygw's front, so as not to write any S3 ourselves. The alternative is `net/http`
with signatures checked by having Amazon's signer sign the request again. We put both on the same
log (commit `fa671d1`, `experiments/storefront`). 256 clients each put 4 KiB and got it back; the
server had 8 cores of a shared, busy machine; alternating runs of 5 s.

| front | requests/s, three runs | server CPU a request | modules linked |
| --- | --- | --- | --- |
| versitygw | 30,900 · 35,700 · 42,900 | 183 · 172 · 160 µs | 60 |
| `net/http` | 44,700 · 35,200 · 45,900 | 120 · 126 · 117 µs | 19 |
| `net/http`, `GOGC=400` | 49,200 · 44,000 · 58,500 | 107 · 109 · 101 µs | |

The rates mostly show how busy the machine was; the CPU is steady. We had guessed that versitygw would
be several times dearer. It is 1.4 times (1.3 in one run with `GOGC=400`), and it would have met the
target of 30,000. We kept `net/http` for that third of the CPU, which on one machine the nodes need,
and because every node runs the same binary and would have carried clients for Kafka, LDAP and Vault.
The price is about 1,000 lines of S3 that are now ours. What remains in the profile is flat: 28% system
calls, 17% the signature, 8% the log's one goroutine. We left `GOGC` alone, since the heap is the index.

Signing again has one hole: the Go SDK's signer will not sign `Content-Length: 0`, which other
SDKs do. Amazon's standalone signer will, but can't sign chunked bodies, so we use both.

## Checks

boto3 (400 MiB in parts), PyArrow, `deltalake` and DuckDB each wrote and read back through it, once,
by hand. The tests model a power cut by keeping only what was synced. We planted five bugs (no fsync of
the log, none of either directory, a move that ignores a racing delete, any good record taken as proof of
durability) and they caught each.
