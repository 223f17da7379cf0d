# One lost pack ended a table for good

**How it showed.** Reads got 503, there was no checkpoint, and a delete of the lost version got 503 too.

**The cause.** A delete, a read and a checkpoint each fetched every write of the tail, even one whose rows were all removed.

**The fix.** A delete whose conditions are only on the version takes the ids from the tail's records. A read passes over a write whose rows are all removed.
A checkpoint that finds such a write lost goes on without it, and those rows count as erased at once. It costs nothing. A restore with `--accept-loss` gives up a single write, or a data file.

**The tests.** `TestAWriteWhosePackIsLostIsGivenUpByDeletingItsVersion`, and the case `one-lost-pack-stops-a-table-for-good`.

**The attack.** A lost write that had a reject must be given up among the rejects too, which the documents did not say. That works, as `holds-a-lost-write-with-rejects-is-given-up` shows.
