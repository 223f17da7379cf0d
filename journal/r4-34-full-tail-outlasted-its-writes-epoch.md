# Writes got 503 while their holder loaded a full tail

**How it showed.** `TestAStuckTableIsBoundedAndTakesNoOtherDown` failed in CI, with the race detector and at a load average of 75 on 32 cores. Each of its 24 writers got one 503, after up to 11 s. Nothing was lost.

**The cause.** The writes wait for a new holder to load 32,000 versions, and were refused if their packs' epoch closed meanwhile. With the test's epochs of 3 s that takes 6 to 9 s,
and with the default a minute or more. A full table can't answer 429 sooner: a write that has been forwarded may be in the part of the tail that has not come yet.

**The fix.** The origin starts such a write anew (`machine.uploadAgain`), with the deadline that it had. So it lands from a new pack, or gets 429 if the tail is full.
The holder's refusal says that the first attempt never lands, so this is no different from a request that was held up before it reached the machine.
From format 4 on, names are kept for `RequestEpochs` longer for just such requests, and the machine allows itself half of those. At format 3 nothing changes.
The same allowance lets a write be committed whose origin was [some epochs behind its uploader](r4-34-epochs-stood-still.md).
The pages of a long tail are also decoded side by side, on up to eight cores (`catalog.decodeRecords`).

**The cost.** One more upload of such a write, for each epoch at most. With epochs of seconds, a write that waits for its own table may now get 504 after 10 s, as it does with the default, where it got 503 sooner.

**The tests.** `TestAWriteThatOutlastsItsPackStartsAnew` and `TestAWriteIsCommittedThoughItsOriginIsEpochsBehind`.

**Still open.** The load itself has no bound, and a write's deadline is 20 s (`TestAWriteIsExpectedToWaitForItsTablesWholeTail`). Under the race detector one read of that tail takes 4.6 s of CPU, and
the holder, its successor, the owner and the standby each make one. With two such clusters on three cores of a busy machine, the load took over 20 s, and nodes were also evicted while the tail was archived.
On all 32 cores, at load averages of 80 to 140, the test passed eleven runs of twelve. In the other, the writes had waited 19 s.
