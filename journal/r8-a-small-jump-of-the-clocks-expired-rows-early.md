# A small jump of the clocks expired rows early

**Found by** a review of the known bugs. If all clocks gained under 15 minutes, expiry was not held, and took rows that much too early.

| option | verdict |
| --- | --- |
| Always keep rows 15 minutes longer | A rule of five minutes would keep twenty, in plain use. |
| Hold expiry at any gain | Every restart of a whole cluster would need a person. |
| Go by the epochs alone | They last up to 30% longer than they must, so between hourly looks they hide 17 minutes. |
| **Measure the gain, and expire by a time that is so much earlier** | Chosen. It changes nothing while the clocks are steady. |

**Fix.** A table's reading of the clocks now names its process and that process's uptime. If the same one looks next, the gain is exact. Otherwise the epochs must show it, and all their slack counts as gain.
The gain counts until `keep` has passed, since by then the rows from before it are due anyway. It shrinks when the clocks are put back.

**What stays.** A gain of under 10 s, one that coincides with a change of owner and fits into the epochs' slack, and gains of over half an hour in sum within one `keep`. Clocks that stay wrong for longer than `keep` are believed.

**Tests.** `a-small-jump-of-all-clocks-expires-young-rows`, `TestExpiryGoesByTheRightTimeAfterASmallJumpUntilTheEarlierRowsAreDue`.

**Cost.** After a stop of the whole cluster, rows stay longer by that time and the slack, for one `keep`, and by half an hour at most. The setting has four more fields, which earlier releases drop.
