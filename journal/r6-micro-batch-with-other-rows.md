# A micro-batch with other rows was acknowledged and dropped

**Found by** the test of the listed bugs.

**How it showed.** Spark's checkpoint came back from an older copy. It planned a batch anew with a further file, whose rows never landed.

**The cause.** The write's digest was that of its name.

**The fix.** The digest has the number of rows, so such a repeat gets 400. Batches that an earlier release has landed are still taken for repeats.

**What is left.** A repeat with as many other rows is still dropped. A digest of the values would catch it, but would stop for good every stream with a `uuid()` or a join to a changing table, at its first ordinary repeat. That was not built.

**The tests.** The case `spark-batch-with-other-rows-is-acknowledged-and-dropped`.
