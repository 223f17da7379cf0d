# Admitting a body, and what an error promises

## When to admit

Overload must get 429 with bounded memory, so a write is admitted before its body is read. But by how much?

| option | trouble |
| --- | --- |
| By `Content-Length` | Four connections that announce 16 MiB and send nothing hold a node's whole 64 MiB. A chunked body has no length. |
| By the largest body, for chunked ones | Four chunked writes of 2 KB fill the node. |
| **In steps as the bytes arrive**: up to 64 KiB, then four times as much each time | A large body is copied up to four times, and may be refused half read. |

We took the third, on reasoning alone; the others were not built. An ordinary write is one step, into a pooled buffer.

A refusal that comes while the client is still sending has its own trap: many clients read nothing until they have
sent everything, so closing on them turns "not written" into a broken pipe, which they must treat as unknown.
The node sends the refusal and then drops what still comes, for up to 2 s.

One node, 64 connections for 5 s, one run each on a busy shared machine. Idle, it held 44 MiB.

| body | answers | peak resident |
| --- | --- | --- |
| 15 MB of rows | 26 × 200, 2,289 × 429 | 317 MiB |
| 1 GiB of spaces, as 1 MB of gzip | 634 × 413, 1,923 × 429 | 223 MiB |
| the same as 33 KB of zstd | 684 × 413 | 177 MiB |
| 5 million empty rows, as 15 KB of gzip | 16 × 200, 1,837 × 429 | 242 MiB |

Memory is bounded, but at several times what is admitted: the parser's buffers,
the file and garbage are not counted.

## What an error promises

`not_written` is a promise, so the default decides safety. Before a write is handed to the node, any failure is one.
After that, only the errors of `table/errors.go` are, and everything else, a cancelled context included, is 504.

A read that fails part-way is aborted by leaving out the last chunk. Our first version missed that HTTP/1.0, which
some proxies still speak to their backends, has no chunks: there, closing is how a whole answer ends. Such a
connection is now reset.

## Cost

`BenchmarkWrite` (20 rows of two columns, no network) takes 24 to 27 µs in three runs. In its profile, parsing and
writing Parquet are 92% of the handler; routing, the token, the name, SHA-256 and the receipt share about 2 µs.
So we kept the standard library's router.
