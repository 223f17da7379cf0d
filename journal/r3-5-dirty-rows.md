# The type json, the rescue column and earlier names

A trial with real data could not load nested events at all, and a rename refused every depot that still sent the old name.

## json is text

A value is kept as it was sent, less the spaces between its tokens, so no digit can be lost and it fits on one line of NDJSON. Our parser only
finds where it ends. `encoding/json` checks and compacts it, so we have no second grammar to get wrong.

To Parquet it is a plain string: a variant stops three of five engines, and a string annotated as JSON breaks Polars. So a file's footer cannot tell it from a string.
A lookup index is made from a file alone, and would have overfilled a filter that had no room for such values. They are therefore indexed like strings, at 2 bytes
for each distinct value, although no filter uses that. It also gets them a dictionary where they repeat. Their bounds are true for engines, which compare them as strings.

## A stale node

A node parses under a cached schema. There were two ways to keep it from rescuing a field wrongly.

| option | cost |
| --- | --- |
| A counter of its own for the rescue column, in every entry and in the holder's judge | A third number in the protocol, for a change that is made once in a table's life. |
| **Setting it is an alteration** | It breaks followers off, as a rename does. The judge does not change. |

An added column is no alteration. So a write with any field that has no column's name now carries `LastField`, as one with `unknown=ignore` did, and the holder turns it down
once a column has been added. HTTP then parses it again. Kafka can only tell the producer to retry, and each node's first batch after an added column would have got that
error, however much later. A producer that never retries would have lost it. So a table with a rescue column or earlier names announces added columns, as it does alterations.

## The bound on earlier names

Forgetting the oldest would make `unknown=ignore` drop its values without a word, so a rename beyond 64 KiB of names is refused. A drop cannot be refused, since it may
be an erasure. The oldest dropped name is forgotten instead, and the worst that follows is a rescued value. Because that cannot be undone, a manifest
does not derive its names backwards from the root, as it does its columns, but applies each change to those of the manifest before it.

## What a clean write costs

The machine was too busy for times: over 40 alternating runs each build's own spread was twofold. So these are instructions for one write of 20 rows, counted by cachegrind. They repeat to about 0.5%.

| benchmark | before | after | allocations, before and after |
| --- | --- | --- | --- |
| `httpapi`'s `BenchmarkWrite` | 77,962 | 77,928 | 12, 11 |
| `BenchmarkParse/ndjson/20` | 82,414 | 82,743 | 2, 2 |
| `BenchmarkParse/csv/20` | 102,695 | 103,264 | 11, 11 |
| `BenchmarkParse/arrow/20` | 87,363 | 86,847 | 84, 83 |

The first attempt took 1.4% more for NDJSON. Two tables in place of chains of comparisons by type, and a shorter `EndRow`, took that back.
