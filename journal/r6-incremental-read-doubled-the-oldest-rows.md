# An incremental read doubled the oldest rows

**Found by** the third independent test of engines.

**How it showed.** A column was added and a row written between two loads. PyIceberg's incremental read from the start then had the oldest snapshot's rows twice, if they had nulls.

**The cause.** Readers and writers share that append's withheld list, which named the writers' manifest of the base. The base's own list named the readers', and PyIceberg tells manifests apart by path.

**The fix.** That list leaves the base's manifest out. Only incremental reads can use it, and those get the manifest from the base.

**What it costs.** Nothing. But lists that an earlier release has stored stay as they are, for as long as their snapshots are listed.

**The tests.** The case `incremental-read-doubles-rows-after-an-added-column`, and `TestAnIncrementalReadAcrossAnAlterationHasEachRowOnce`.
