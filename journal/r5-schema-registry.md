# Records from a schema registry's serializers

**The problem.** Avro, Protobuf and JSON Schema each gave 1,000 acknowledged records, no rows and 1,000 rejects.

**Libraries** parse all schemas: `twmb/avro`, `protocompile` and `santhosh-tekuri/jsonschema`. A text is first held to 1 MiB and 200 levels of brackets.

| how a record becomes a row | verdict |
| --- | --- |
| Spell it as JSON, and parse that. | Not built. It forgets the types: bytes would land in a string column as base64, and a double be rounded into a float. |
| The libraries' generic values. | Built for Protobuf (ffd7fbd5). A few bytes can stand for millions of values, so each record first needed a walk of ours to bound it. |
| That walk alone, into one flat list of typed values. | Kept. Fuzzers hold both readers against the libraries. |

**Measured** by `BenchmarkFormats` at ffd7fbd5, which has dynamic messages and no lanes: three nodes of four cores, S3's latency, and eight producers.
This is one run of a few seconds for each cell, on a machine with a load of about 150, so the rates are rough. No quiet machine was free. The CPU is all that the nodes spent.

| format | 10 fields: records/s | µs each | 100 fields: records/s | µs each |
| --- | --- | --- | --- | --- |
| Avro | 416,000 | 3.7 | 66,000 | 39 |
| Protobuf | 388,000 | 9.6 | 19,000 | 122 |
| framed JSON | 736,000 | 3.5 | 39,000 | 45 |
| plain JSON | 532,000 | 4.3 | 36,000 | 49 |

An earlier run, with smaller buffers in the producers, gave 416,000 and 47,000 for Avro, and 291,000 and 35,000 for plain JSON.
At 3.7 µs twelve cores would allow 3.2 million records a second. What held the rate below that was not traced.

Protobuf was the worst, so it got the walk. On one core, making rows of a record of ten fields took 7.3, 7.5 and 6.7 µs of CPU with dynamic messages, and takes 1.6, 1.6 and 1.5, in alternating runs.
Protobuf has not been timed on the cluster since. Avro has: [811,000 to 1,043,000 records a second](r5-kafka-columns.md#what-they-cost) on a quiet machine, against a target of 300,000.

**Choices.**

- A time with nanoseconds was at first a reject in a timestamp column, since a typed value is never changed. But Java's `Instant.now()` and Go's `timestamppb.Now()` have nanoseconds, so such a producer
  would have had 999 of 1,000 records acknowledged and rejected, in a table that its own schema had made. And the docs of 52f489f5 promise that digits finer than a microsecond are dropped, as they are in JSON and Arrow.
  Now the column is cut in the same way, and the digits are [kept beside the row](r5-kafka-offsets.md), so that a consumer can be given the value as it was sent.
- Only the registry's own code for "not found" makes a reject. A proxy's 404 or a wrong password makes producers retry.
- A lookup holds up batches for 3 s, and goes on for a minute. So a slow registry costs retries, and a dead one does not hold up the known schemas on the same connection for long.
- Decoding takes one of a node's two places for bodies that expand, which bounds its memory, and also its use of cores.

**The real registry found a bug that no mock would have.** Apicurio returns the descriptor that Confluent's Python serializer has registered, which has no `json_name`, and `protocompile` took the empty names for duplicates.
The first guess, that the registry printed empty options into a text, was wrong.

**Not tested.** Confluent's own registry and Java serializers are not on Maven Central. The tests put Apache Avro's and Google's Java encoders into the frame instead.
