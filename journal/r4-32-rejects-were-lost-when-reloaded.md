# The documented way to reload rejects destroyed them

**How it showed.** Saved with `--records` and loaded, the first CSV reject became the header. A second round of NDJSON was taken for the first, and added nothing. The recipe then deleted the only copy.

**The cause.** A CSV reject kept neither its format nor its header, and nothing tied the delete to what had landed.

**The fix.** A CSV reject's error ends with [a note of its header](../internal/format/interchange/csvrejects.go). That needs no new format, and outlasts a compaction by the last release.
[`rejects --resend`](../internal/cli/resend.go) sends each write's rejects under a name made from that write, and deletes only the versions that have landed again.
`--records` prints the header, and fails if its output would not load as those records. `load` fails if its input was loaded before and all of it became rejects.
A CSV line of over 1,000 fields is now diverted like any other.
The cost: a longer `error`, and two commands that exit 1 where they exited 0. CSV that was diverted before has no header, and is left alone.

**The tests.** `testRejectsAreSentAgain`, and the cases `csv-rejects-reloaded-are-lost`, `rejects-reloaded-twice-are-lost` and `csv-line-of-many-fields-is-not-diverted`.

**The attack.** The test fails with 08d015a. Two `--resend` at once, killed 20 times, landed each of 1,200 CSV and NDJSON records once.
An error in reading the temporary copy could pass for its end, so that a version which was sent in part was deleted. That is fixed (`TestASpoolThatCannotBeReadToItsEndEndsNoVersion`).
