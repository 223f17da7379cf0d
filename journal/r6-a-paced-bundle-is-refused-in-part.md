# A paced bundle is refused in part

**Who found it.** CI. Under the race detector, `TestEachWriteOfABundleKeepsItsOwnPromises` got 429 from line 564 of 2,000 on: "this client's writes are slowing those of others".

**How often.** Beside a full CI run, 2 of 20 runs failed so, and 2 of 20 with the nodes of `143dcc3b`.

**The cause, by reading.** A write by another token or to another table just before makes the bundle's client a dominant one, which is paced, although nobody else is writing any more.
If one write then runs out of patience at the door, all that follow it for that table are refused.

**The fix.** A paced write is refused only if another client has written while it waited. Otherwise it waits on, until it has its turn or the others have been gone for 3 s, which ends the pacing. That holds for every door.
We did not let it in as soon as its patience ends, since a flood would then run free between the writes of a quiet neighbour.

**The test.** `TestAPacedClientIsRefusedOnlyWhileOthersWrite`. The test of bundles is unchanged. In alternate runs on four crowded cores, it failed in 1 of 7 without the fix, and in none of 7 with it.

**What it costs.** Such a write can wait for 3 s where it was refused after 0.4 s.

**Still open.** A node takes on only as many of a bundle's writes as it can in 5 s, and can take on more than it can finish. With the race detector, on two cores beside four spinning processes,
all seven runs failed, four without the fix and three with it. Two of the four got this bug's refusal, and the other five a 504 or "could not take on so many writes in time".
