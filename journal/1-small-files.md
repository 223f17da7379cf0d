# Making and reading the file of one write

**The problem.** Every write becomes a Parquet file, and every such file is decoded once more when it is merged. At 30,000 writes/s,
each 33 µs of that is a core. A node's whole budget is 2 ms a write.

All figures are for one 20-row write of the benchmark (8 columns, 3,688 bytes of NDJSON), on one core of a shared and very busy
machine, three runs each. The losers were timed in a throwaway benchmark; `BenchmarkFromNDJSON` times what is left.

| step | option | µs | bytes allocated |
| --- | --- | --- | --- |
| parse | `encoding/json` into maps, before any checking of types | 92 to 118 | 21,700 |
| | **our own scanner, into checked columns** | 13 to 17 | 32 |
| encode | a new parquet-go writer for each file | 114 to 117 | 86,000 |
| | the same with zstd and dictionaries (2,238 bytes) | 209 to 216 | 128,000 |
| | **a pooled writer, plain and uncompressed** (2,910 bytes) | 57 to 61 | 4,700 |
| decode | `parquet.OpenFile` and its page readers | 46 to 47 | 19,200 |
| | **our own walk over footer and pages** | 19 to 20 | 0 |

From body to file, with its filter, takes 84 to 86 µs.

**Parsing.** Speed was the second reason for a scanner of our own. The first: `encoding/json` replaces invalid UTF-8 and takes
a repeated key without a word, and both must be refused. A row is flat, so the grammar is about 200 lines. A fuzz test
holds what it accepts against `encoding/json`.

**Encoding.** Writers are pooled by schema, so 400 tables of one shape share them. By default the library allocates 256 KB for each
required column of each writer, which 400 different schemas could not afford. We give it a tiny buffer and cut the pages ourselves.
Compression saves 670 bytes of a file that lives for minutes, so only large writes get it.

In a profile, about half of the encoding is the library writing its footer and page indexes through reflection. Writing those
ourselves might save 30 µs. We didn't: it is 1.5% of the budget, and we would own a Parquet writer.

**Decoding** is where we did step below the library's surface, using only its Thrift and RLE decoders. A guess was wrong here: we
expected `OpenFile` to be five times slower, and it is 2.3 times. That alone would not have earned 350 lines. They stay because
reads of merged files need the same walk, to decode checked byte ranges and to pass over pages unopened.

**Strictness.** No value changes its JSON type, and no decimal is rounded. Two exceptions are deliberate. Digits finer than a microsecond
are dropped, since clients' clocks print nanoseconds by default. A decimal may have an exponent, since Python prints some that way.
