# Deleting a reject ended the published snapshots

**Found by** the independent test of engines.

**How it showed.** Once a deleted reject was erased, all earlier snapshots lost their files.

**The cause.** A base took the oldest unerased removal of rows or rejects for a value that it held.

**The fix.** Only rows count.

**The tests.** The case `deleting-rejects-ends-published-snapshots`.
