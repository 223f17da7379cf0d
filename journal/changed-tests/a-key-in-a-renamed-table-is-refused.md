# A key that a renamed table remembers is refused

`TestABareRepeatIsFoundInTheTableThatWasRenamed` demanded the first receipt for a write and a delete without a generation, whose keys a renamed table remembers.
A new request has the same bytes, and [was lost in that way](../r6-a-new-write-was-taken-for-a-repeat.md).

The test now demands `table_altered` for both, and `key_reused` for the write with the present generation. Its checks of the rows are as they were.

The judge of the mixed histories allowed that 409 only if the write had landed in a table that was then dropped. It now also allows it if that table was renamed.

**Checked by someone who did not write the change: as strict, and the old test was wrong.** It demanded a 200 that a new write with the same bytes got too, without landing. The new one demands exact codes, and checks the same rows.
The judge's excuse is a little wider than said above: `shape.name != name` also holds for a table that only took the name during the request. P50 in test/independent/promises.md, which it cites, still has the old rule.
