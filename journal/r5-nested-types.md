# Nested types as vectors of entries

## The problem

An address could not be a struct. Engines' `CREATE TABLE`, Arrow bodies and Parquet files with structs, lists or maps were refused, and Avro and Protobuf records have them all the time.
The aims were that flat tables get no slower, and that a nested row costs at most 1.5 times the same values flat.

## How a value is held

| option | verdict |
| --- | --- |
| Each value packed into bytes, and taken apart only for Parquet | Not built. It touches the least code, but a write would lose the deltas, dictionaries and shared prefixes of its columns, and a filter on a field would unpack every row. |
| Parquet's levels everywhere | Not built. Each door would have to make levels, and to undo them for a bad row. |
| **Offsets into a batch of entries** | Chosen. A struct has one entry or none, and a list or map any number, so one mechanism serves all three. The entries are a `Batch`, so the code for columns checks, encodes and spells the fields. A write stores them as a block within a block, matched by field id, which is all that a struct needs to gain a field. |

`table.Type` is compared with `==` in many places. A slice in it would not compile, and a plain pointer would compile and be wrong. So equal lists of fields are one object, kept in a map of weak pointers.
A new field and a new unit are both a `widen_column`, so there is no new kind of version.

## What it costs

Instructions by cachegrind, in thousands for a write of 20 rows with the same twelve values (`BenchmarkNested`).

| stage | flat | nested | ratio |
| --- | --- | --- | --- |
| parse and encode | 192 | 274 | 1.43 |
| checkpoint | 217 | 312 | 1.43 |
| read from writes, as NDJSON | 140 | 188 | 1.34 |
| read from a data file, as NDJSON | 147 | 188 | 1.28 |

The nested row has a thirteenth value, the map's key, and seven containers, so 20 things to handle against 12. That is near the floor of this design. A stored write has 623 bytes against 581.
CPU time was taken once, on a busy machine and before the changes below: 1.67, 1.11, 1.58 and 1.06 for those stages, and 1.30 for their sum. A row that is mostly containers, such as one value 16 levels down, was not measured and will be above 1.5.

Later the CPU time was taken on a quiet machine, in three runs each of b2ff5e6d and ee997f1c. The medians meet the aim, and three of the 24 single ratios do not. Later work on flat columns may have moved them.

| nested over flat | median | range |
| --- | --- | --- |
| parse and encode | 1.42 | 1.25 to 1.88 |
| checkpoint | 1.33 | 1.27 to 1.51 |
| read from writes | 1.38 | 1.34 to 1.39 |
| read from a data file | 1.36 | 1.31 to 1.60 |

Flat tables first got slower, since each value now goes through a `Slot`. Millions of instructions:

| benchmark | before | at first | now | what won it back |
| --- | --- | --- | --- | --- |
| `BenchmarkWrite/parse` | 56.5 | 57.2 | 55.6 | looking for the comma before the brace, with a shorter `EndRow` (1.0); copying integers that have no nulls (0.6) |
| `BenchmarkWrite/checkpoint` | 54.3 | 54.7 | 54.3 | a quicker test for equal types (0.1); finding runs of values with `slices.Index` (0.3) |
| `BenchmarkParse/csv/20000` | 107.6 | 110.1 | 99.8 | mostly a table in place of `bytes.IndexAny` |
| `BenchmarkParse/arrow/20000` | 39.6 | 43.3 | 39.6 | mostly looking at a timestamp's type once for each batch |

## Who makes the levels

pqarrow puts together the nested columns of engines' files and of `load`'s. It lets nothing come between it and the pages, so an engine's pages are vetted in a pass of their own.

For our own files parquet-go encodes and decodes the levels, but `levels.go` and `levels_decode.go` turn offsets into levels and back. CPU time for a write's nested rows, from one run:

| | ours, by a profile | pqarrow, without the copy to or from its arrays |
| --- | --- | --- |
| encoding | about 29 µs | 54 µs |
| decoding | about 5 µs | 24 µs |

With pqarrow the read of a data file would be over twice the flat one. It also reads a chunk from its start, where a lookup wants one page.
`FuzzAgainstArrowsReader` has pqarrow read all that this code writes.

## What went wrong

- A dictionary was bounded by its chunk's rows, and a list's may be longer. The differential test found it.
- A value's text shared a buffer with the code that converts Arrow's strings. The engines' tests, with their tidy values, had been run before that change. Random types found it.
- PyIceberg turns a null list of structs into an empty one, in any table. Its `delete` rewrites a file, so the rows that it kept would have lost those nulls. Kept rows are now recognized in spite of that, and stay as they were.

## Left out

- Dropping or renaming a field. Erasure and earlier names would have to go by field, and the levels of a struct could no longer be taken from its first leaf.
- A read fills gained fields with nulls, but reserves memory by what was stored. A list of a million structs that has gained a hundred fields takes 900 MB. Shared nulls, as columns have, would mend that.
