# Parquet's older lists of lists became lists of structs

**Who found it.** The independent test with files from other projects. `[[5,6]]` loaded as `[{"array":[5,6]}]`.

**The cause.** arrow-go lacks Parquet's rule for a repeated group that is itself a list.

**The fix.** Such a file is refused, with the way to write it again.

**The tests.** `load-makes-structs-of-old-parquet-lists`.

**What it costs, and what is left.** Those files must be converted.
