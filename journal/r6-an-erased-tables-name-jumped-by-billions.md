# An erased table's name made offsets jump by billions

**Who found it.** The independent test of Kafka's clients. A new Spark stream with `maxOffsetsPerTrigger` never reached the first record, at 614,182,000,000.

**The cause.** The catalog forgot an erased table's last offset, so the next table of its name began above all that any table could have given out.

**The fix.** From format 6 on, the catalog keeps the ends of up to 4,096 erased tables. The jump is then the same as after a table that was only dropped.

**What else was tried.** Nothing was built. To report the first record as the partition's start would put the former table's consumers below it, and some then skip to the end.

**The tests** are `spark-stream-with-a-rate-limit-never-reaches-the-first-record` and `TestAnErasedTablesNameGoesOnFromItsEnd`.

**What it costs.** Such a stream still steps through the former table's offsets and the usual jump of up to two million. The jump after a restore with a loss stays huge.
