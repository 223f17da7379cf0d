# Epochs stood still while the nodes kept restarting

**How it showed.** [Check 4](r4-35-checks.md) found that no epoch ends while no node lives for a whole one (P46).

**The cause.** A node ends an epoch once it has itself watched it for 30 s, and each start began that count anew.

**The fix.** In its first two epochs, the node that has the cluster's jobs notes in the catalog how old the epoch is at least, about once a second. A node that starts reads the note, and counts on from it.

**Why no epoch becomes shorter.** Suppose that every note so far was true before it was sent. A reader adds only what its own monotonic clock has counted since the answer came, so its sum is at most the epoch's age, and its own notes are true too.
A true note stays true, however late it lands. It names its epoch, and lands only in that one. No wall clock is read, and no two clocks are compared.
As before, the monotonic clock of the node that has the cluster's jobs must not run fast. Time in which no node runs is not counted.

**The cost.** One new key, `epoch-age`, which older builds ignore and backups leave out. Each start reads it up to three times. A young node with the cluster's jobs writes it up to 60 times, unless no node has ever left the cluster.

**The tests.** The case `epochs-stand-still-while-all-nodes-keep-restarting`, `TestEpochsEndWhileTheOnlyNodeKeepsRestarting`, `TestNoEpochIsShortHoweverLivesOverlapAndCallsAreDelayed` and `TestAnEpochsAgeIsNeverTakenForAnothers`.

**The attack** was by reading, for late notes, two nodes on duty, restores, moves of packs and changed settings. It found no way to shorten an epoch.

Garbage collection needed a long life too, which [is fixed since](r4-34-garbage-outlived-short-lives.md).

## An origin that is two epochs behind

Check 4 also saw writes refused with an upload's error (P24). Their pack was named two epochs after the one that their origin knew, which `Epoch.Covers` forbids, lest the write's name be forgotten meanwhile.
Format 4 keeps names for longer, so [it now allows 24 epochs](r4-34-full-tail-outlasted-its-writes-epoch.md). Format 3 keeps the refusal, which is true, since nothing is written.
