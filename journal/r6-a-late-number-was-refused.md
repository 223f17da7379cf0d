# A number out of order was refused after an erasure

**Who found it.** The independent test that checks a record against every promise.

**How it showed.** A table had taken the name of one that was then erased. A producer had used 1, 2, 3 and 200 in it, and its 100 got 409 for good if it came without a generation.

**The cause.** Such a write lands if its producer has used a lower number in the new table. A node looked only among the 64 before it.

**The fix.** The dedup index's spans give the nearest lower number at once (`LastSequenceUpTo`), so the limit is gone.

**The test** is `a-late-number-gets-409-after-an-erasure`.

**What it costs.** Nothing: it makes one lookup where there were up to 64.
