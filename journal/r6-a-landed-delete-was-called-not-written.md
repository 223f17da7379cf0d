# The repeat of a landed delete was told `not_written`

**Who found it.** The second independent test of the core. A delete with a key and a generation landed, and the table was altered or rotated before the repeat.

**The cause.** The search refused the generation, and nothing asked that generation's table for the key, as is done for a write.

**The fix.** A named delete is settled like a write, also if no table has the name now. The answer is the first one, with `former` if the table has given the name up. If that table is erased, the answer is 410.

**The tests** are `a-landed-delete-is-not-written-after-an-alteration` and `TestADeleteIsRecognizedAfterItsGenerationIsOver`.

**What it costs.** A named delete that is refused for its generation takes a few more reads of the catalog, and a question to the holder.
