# The repair of an index has its original limit again

**`TestALostOrDamagedIndexIsRebuiltFromTheHistory`** gave the repaired runs 15 s to reach the store. It looks only once again, as it first did.
In 13 runs of 13, on a busy machine, the first look found them all. No write waits for the repair, so it must be quicker than the test's remaining writes.

**`TestManyDeletes`** keeps its extra minute. Without it, no delete ended within 5 s in three runs of three, at a load average of 50 to 170 on 32 cores.
Its searches use only idle CPU. To run them one at a time would end the first sooner, but would slow deletes on a machine that has cores to spare.

Checked by someone who did not write the change: stricter. The same runs are checked, without the 15 s.

## One look was wrong

The test then failed once in CI, and in 1 of 30 runs on a busy machine. Both times the node had found two more damaged runs during its first repair, and the second repair had begun when the test looked.

One look suited the code in which writes waited for the repair. [That was a bug](../r4-30-writes-waited-for-a-lost-index.md), so the system can't be made to pass it every time. The manual promises the repair, and no moment for it.

The test gives the repair 15 s again. Its damage, its writes and its check of every run are the same. It sends the nodes nothing meanwhile, so the repair gets no further prompt.

**Checked by someone who did not write the change, by reading:** the old test was wrong. The new one checks the same, and is **looser in time**, from none to 15 s. They saw no stricter form that would not fail by chance.
