# An expiry of many keys held writers and did not end

**Found by** the test of [the fix for a start that passed a row](r8-an-expiry-moves-a-start-past-a-row-that-it-leaves.md). 1.2 million keys were due, three writers kept writing some of them, and the store took 150 ms.

**Cause.** Each written key made the expiry work out the starts again. From the second step on, that walks through scattered rows: 1.2 s on a store of 30 ms. It did so while it kept new rows back, so its holds ran out and doubled.

| one run each, on a busy machine | the expiry took | the longest write |
| --- | --- | --- |
| the previous release | 13 s | 1.6 s |
| before this fix | over 150 s, unfinished | 18 s |
| no repeat during a hold | 90 s | 1.2 s |
| **no repeat if the first was slow** | 50 s | 1.5 s |

**Fix.** If the starts took over 100 ms, they are kept as long as the table shows none of the rows that are spared. If it shows one, the expiry stores the starts from before it with its rows as `Ahead`, and readers raise them.

**Test.** `an-expiry-of-many-keys-holds-writers-and-never-ends`. The ledger history also ran with a build that always takes this path, and no start passed a row that was shown.

**Cost.** On that path a start can again pass a row that was due and has just been replaced, as in the previous release. A consumer that is so far behind gets a needless `OFFSET_OUT_OF_RANGE`.
Each step still works out its starts once, so such an expiry stays slower than it was.
