# A repeated delete was refused once its column was renamed

**How it showed.** A tester found it. A delete with a key landed, and then a column of its conditions was renamed or dropped. Its repeat got 400 with the outcome `not_written`, and not the first answer.

**The cause.** The conditions were read before the key was looked up.

**The fix.** If a named delete's conditions do not fit the table, the holder is asked whether its name has landed, as for a write whose rows no longer fit. The conditions are then compared by their digest, as for any repeat.

**The test** is the case `repeated-delete-is-refused-after-a-column-is-renamed`.

**The cost.** A named delete with wrong conditions takes one question to the holder before its 400.
