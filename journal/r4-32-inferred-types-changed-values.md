# Types that `load` had inferred changed values

**How it showed.** `02134` became 2134 late in a pipe, or beside a Parquet file. Times lost their nanoseconds. A second run rounded what the first had refused to.

**The cause.** Only doubles were checked after the inference, and only in the run that made the table. A time counted as held if it parsed.

**The fix.** [One check](../internal/cli/load/exact.go) sees every batch of CSV, JSON and Parquet that goes to an inferred column. A note on this machine tells later runs which columns those are.
The cost: text for such a table is parsed once more, and a load may stop until it gets `--allow-rounding`. A machine without the note takes the types for chosen ones.

**The tests.** `testAnInferredTypeChangesNoValue`, and the cases `load-stdin-drops-leading-zeros`, `load-csv-beside-parquet-drops-leading-zeros` and `load-infers-a-type-that-drops-nanoseconds`.

**The attack.** The test fails with 08d015a. Of about 30 more spellings, three kinds were still changed, and are now refused: a directory `zip=02134` for an inferred `long`
(`month=01` still loads), nanoseconds behind a JSON escape, and at every node Go's own `2026_03` and `0x1p4` for a `float` or `double` (`TestGosOwnSpellingsAreNoNumbers`).
The note has since [moved into the cluster](r4-32-load-depended-on-its-machine.md).
