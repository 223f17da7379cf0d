# A key that a renamed table remembers is refused

`TestABareRepeatIsFoundInTheTableThatWasRenamed` demanded the first receipt for a write and a delete without a generation, whose keys a renamed table remembers.
A new request has the same bytes, and [was lost in that way](../r6-a-new-write-was-taken-for-a-repeat.md).

The test now demands `table_altered` for both, and `key_reused` for the write with the present generation. Its checks of the rows are as they were.

The judge of the mixed histories allowed that 409 only if the write had landed in a table that was then dropped. It now also allows it if that table was renamed.
