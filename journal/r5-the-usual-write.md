# Quick paths for the usual write

**The problem.** A write of 20 rows cost a node 231 to 235 µs by HTTP and 130 to 158 through gateways, where the aims were 120 and 70.
[Borrowed stacks](r5-cpu-of-a-write.md) had not moved that. **This work took off about 8% and 4%, and nothing by Kafka. Both aims are still missed, and so are those for bulk rows.**

## The profile, beside the roofline

Two nodes with two threads each, TLS, 400 tables, uneven sizes, and 8,000 writes/s, on a crowded machine. A write took about 240 µs, and left 37 KB of garbage.
The roofline is each part alone, from the earlier entry.

| part, before the changes | share | µs | roofline, µs |
| --- | --- | --- | --- |
| the request: socket calls and TLS | 13% | 31 | 22 |
| the request: HTTP, guards, digest, hand-off | 22% | 53 | 3, for the digest |
| parsing and encoding | 8% | 18 | 2 at simdjson's speed |
| the machine's goroutine | 14% | 34 | 3 if writes are merged by ten |
| the catalog and the version log | 12% | 28 | 8 |
| checkpoints | 10% | 23 | 13.5 |
| the mesh and the store | 9% | 22 | 3 for hashing |
| the scheduler, and the collector's own goroutines | 10% | 24 | |

It is flat. After the system calls, no function has 4% by itself, and those near the top wait for memory: a map's first probe, the allocator's next slot, the collector's look at a span.
So there was no large item to take, only many of one or two percent.

## What each change gained alone

Shares are of a node's profile before and after. They come from a crowded machine, and differences below half a percent mean nothing.

| change | before | after |
| --- | --- | --- |
| One loop for the usual fields of a JSON row (`rows/usual.go`). `BenchmarkWrite/parse`, three alternating runs, in µs | 12.1; 15.4; 15.8 | 12.1; 9.9; 9.9 |
| The head of a usual write is read into reused memory (`httpapi/usual.go`) | 3.8% | 1.4% and 2.7%, in two profiles |
| A write uses its connection's context, and no child of that | 1.2% | none |
| The date of an answer is spelt once a second | 0.4% | none |
| The version log decodes only the records that have a change | 1.2% | 0.1% |
| Calls to the catalog run on borrowed stacks, and grow none | 1.0% | 0.1% |
| A PUT's body goes through a pooled buffer | 0.9 KB of garbage a write | none |
| Arrow is copied by column, in runs (`rows/runs.go`). Share of a bulk load | 15% | 4% |

Each quick path takes only what it is sure of, and leaves all else, and every error, to the code that was there. So there is still one door, with one set of guards.
`FuzzUsualRequest` holds the head to net/http, and a test holds Arrow's runs to single rows, byte for byte. The JSON parser was also fuzzed against the one before it, for the same files and the same error texts.
The earlier entry turned a parser of our own down because it could save only 4%. That estimate was right. It was built because nothing else would save more.

## Together

`bench --nodes 2 --node-cores 2 --tls --store-latency 25ms --catalog-latency 5ms --traffic uneven --connections 4000`, for 12 s after 14 of warm-up, so with little compaction.
Four clusters ran side by side on a quiet machine, and changed places in each of three runs. Nodes had 1 GiB, and every answer was checked. The second and third columns ran the same code, and so show the noise.

| µs a write | b2ff5e6d | after | after, again | after, with PGO |
| --- | --- | --- | --- | --- |
| 12,000 writes/s by HTTP | 250; 230; 234 | 216; 215; 209 | 219; 213; 213 | 224; 212; 210 |
| p99 there, ms | 569; 167; 166 | 527; 202; 149 | 640; 145; 140 | 415; 142; 127 |
| 20,000 through gateways | 137; 136; 133 | 133; 130; 125 | 134; 128; 129 | 130; 130; 124 |
| p99 there, ms | 221; 186; 213 | 198; 188; 224 | 225; 209; 213 | 308; 200; 193 |

At 213 µs, 25× needs 16 cores. So three nodes of four were not tried at that load.

The same was run again on 7ad53243, which has other work too, for 14 s after 16. The host was short of CPU, and several clusters fell behind. Bulk loads were of six million rows, in uneven bodies,
to one node of four cores, until it went quiet. Only their number of rows was checked.

| | b2ff5e6d | 7ad53243 |
| --- | --- | --- |
| µs a write by HTTP | 245; 219; 229 | 226; 210; 211 |
| µs a write by Kafka, without TLS | 316; 248; 249 | 340; 261; 247 |
| million rows a core-second as NDJSON | 0.28; 0.34; 0.28 | 0.29; 0.34; 0.28 |
| the same as Arrow | 0.33; 0.38; 0.30 | 0.37; 0.48; 0.34 |

Kafka's writes now also keep their records' keys and headers, and may cost a little more. Why the quicker parser does not show in bulk NDJSON was not found out.

## What was tried and left out

- **Profile-guided optimization,** from profiles of all three doors and of bulk loads. It gained nothing beyond the noise, and a first build takes eight minutes of CPU.
- **Huge pages** (244d2336, taken back). [An earlier try](r3-4-maintenance-cpu.md#what-failed) got them for only a tenth of the heap. `MADV_COLLAPSE` got them for about two thirds, and three pairs of runs on the crowded machine took 4, 6 and 9% less.
  But it fills the heap's gaps with memory that Go does not count, so a node of 1 GiB can't have them.
  In the runs on 7ad53243, nodes of 4 GiB took 252, 204 and 218 µs without them, and 234, 203 and 207 with them. But p99 was worse each time: 604, 1,310 and 745 ms without, and 3,105, 2,544 and 1,020 with.
- **Generated codecs for Protobuf** were not tried. Its reflection takes about 7%.

## What is left

- **The collector, on a node of 1 GiB.** A busy one lives at its ceiling. In one overloaded profile through gateways, marking took 18%, and Go gave back and fetched again about one page for each write.
  The cure is fewer live objects with pointers, and less garbage: a write still leaves 26 to 33 KB.
- **A write's description is encoded or decoded again at each step:** for its lane, its holder, the swap, the version log, the holder's next load, and the history. Keeping it as bytes is a change of design.
- **Bulk rows.** About half of their CPU is the checkpoint: Parquet through the library's values, and zstd. That alone is more than the aim for Arrow allows.
  Rows are still encoded twice, but the compact batch takes only about 15%, with its decoding.
