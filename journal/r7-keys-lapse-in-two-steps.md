# Keys lapse in two steps

**The problem.** A repeat of an old key was called a duplicate. Its rows were in a pack, a checkpoint forgot the key, all nodes crashed, and the replay landed it.
A write may be judged several times, and the answer depended on which manifest each judge had. [Earlier cures](r6-a-very-late-duplicate.md) harmed more writes than the bug did.

| option | verdict |
| --- | --- |
| Answer 504 for a key that may be forgotten | The answer is true, but the double is no rarer, and a table at rest gives 504 for ever. |
| Have the holder store that it has passed the convoy | It stops the replay. A relay that reaches the next holder late still lands. |
| Let the repeat land without rows, and so renew its key | The next repeat would be told the renewal's version, and the history would have the name twice. |
| Ask the holder before uploading | Every keyed write to a cold table would wait for one more round trip. |
| Two checkpoints, with 504 between them | A table at rest would have to be woken for the second. |
| Note an epoch in which the key lapses, and go by the pack's epoch | Two copies of one convoy can lie on both sides of it. A replay could then skip a write that was acknowledged. |
| **Note such an epoch, and go by when the request began** | Chosen. Every copy of an attempt has the same start, so every judge gives the same answer. |

**Why it holds.** The noted epoch begins only after its checkpoint has landed. So a request that was answered before that checkpoint began before that epoch, and finds the key for as long as the run is kept.
That is 15 more epochs, and an attempt can be judged for 12. Two kinds of attempt get 504 instead, until the next try: one that began before the lapse and was uploaded over three epochs after it, and one whose holder has yet to load the last checkpoint's names.

The lapses are kept by version, and not by run. So compactions, rebuilds and restores know nothing of them, and can't undo one.

**The cost,** by arithmetic. A busy table keeps a key's run for 98 epochs and not 83, so its filters of keys take 18% more memory. A quiet one drops the run, and trims that history, one checkpoint later.
Noting the lapse earlier would save that memory. But repeats after 34 to 41 minutes would then land again, without any fault.

Until the cluster is at format 7, keys are forgotten in one step. The simulator plays both ways. `TestSeedsWithLapses` held for 2,000 seeds, and with keys dropped in one step 86 of 3,000 seeds failed.
It plays only repeats that begin before their lapse, since its model gives each name one landing.
