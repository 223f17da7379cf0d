# Equal writes hid a lost one from a restore

**How it showed.** Two writes of the same rows were uploaded at the same moment, and only one reached a checkpoint. A restore from an earlier backup exited 0 without the other.

**The cause.** A restore counts the rows in packs, and took all equal bytes at one position for hedged copies of one write.

**The fix.** Only another pack of the same node can hold a copy. If the restored history shows that clients do send equal writes, none of that size counts as a copy. A hedge among those then asks for `--accept-loss` without cause.
Two equal writes in two packs of one node at one position still look like one, if no other pair shows it.

**The tests.** `TestEqualWritesAreNotTakenForCopiesOfOne`.
