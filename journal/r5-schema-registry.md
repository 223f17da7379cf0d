# Records from a schema registry's serializers

**The problem.** Avro, Protobuf and JSON Schema each gave 1,000 acknowledged records, no rows and 1,000 rejects.

**Libraries** parse all schemas: `twmb/avro`, `protocompile` and `santhosh-tekuri/jsonschema`. A text is first held to 1 MiB and 200 levels of brackets.

| how a record becomes a row | verdict |
| --- | --- |
| Spell it as JSON, and parse that. | Not built. It forgets the types: bytes would land in a string column as base64, and a double be rounded into a float. |
| The libraries' generic values. | Built for Protobuf (ffd7fbd5). A few bytes can stand for millions of values, so each record first needed a walk of ours to bound it. |
| That walk alone, into one flat list of typed values. | Kept. Fuzzers hold both readers against the libraries. |

With dynamic messages, a Protobuf record of ten fields cost the nodes 9.6 µs, where Avro cost 3.7, in one run on a busy machine.

**Choices.**

- A time with nanoseconds is a reject in a timestamp column, although the same time as JSON text is cut to microseconds. A typed value is never changed. That is hard on producers that send Go's `timestamppb.Now()`.
- Only the registry's own code for "not found" makes a reject. A proxy's 404 or a wrong password makes producers retry.
- A lookup holds up batches for 3 s, and goes on for a minute. So a slow registry costs retries, and a dead one does not hold up the known schemas on the same connection for long.
- Decoding takes one of a node's two places for bodies that expand, which bounds its memory, and also its use of cores.

**The real registry found a bug that no mock would have.** Apicurio returns the descriptor that Confluent's Python serializer has registered, which has no `json_name`, and `protocompile` took the empty names for duplicates.
The first guess, that the registry printed empty options into a text, was wrong.

**Not tested.** Confluent's own registry and Java serializers are not on Maven Central. The tests put Apache Avro's and Google's Java encoders into the frame instead.
