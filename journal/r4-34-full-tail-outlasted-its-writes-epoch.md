# Writes got 503 while their holder loaded a full tail

**How it showed.** `TestAStuckTableIsBoundedAndTakesNoOtherDown` failed in CI, with the race detector and at a load average of 75 on 32 cores. Each of its 24 writers got one 503, after up to 11 s. Nothing was lost.

**The cause,** as far as it is known. The writes wait for a new holder to load 32,000 versions, and are refused if their packs' epoch closes meanwhile. With the test's epochs of 3 s that takes 6 to 9 s,
and with the default a minute or more. The run that failed did not time the load. In two others it took 4.2 and 6.5 s, and in the first, half of that went to decoding the records on one core.

**The fix and its cost.** The pages of a long tail are decoded side by side, on up to eight cores (`catalog.decodeRecords`). That shortens the wait, but does not bound it, so the bug stays among the known issues.
Running the test apart from the others was also considered. An independent check called that a weaker test, so it runs as before.

**The test.** That one. It fails without the fix only now and then, on a starved machine, and no test shows the bug at will.
