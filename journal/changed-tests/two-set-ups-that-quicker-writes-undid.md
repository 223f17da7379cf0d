# Two set-ups that quicker writes undid

Both tests failed after [the work on the slowest writes](../r5-the-slowest-writes.md), because neither reached its situation any more. Their demands, deadlines and seeds are the same.

- **`21-a-fenced-origin-loads-again`** is about an origin that has forwarded its write, and is then paused and fenced. It paused the origin `until swap`.
  A swap starts from the uploader's relay, so that came after the forward only because the holder first had to load the table. Now it has the table already.
  In 11 seeds of 50 the origin was paused before it heard of the upload, and answered `unknown`, as [a fence during an upload must](../r5-lanes.md). The script now pauses it `until uploaded`, and still demands `landed`.
- **`TestAStoreIsNotReplacedWhileAnotherHasComeBackOldUnnoticed`** needs a pack that only the first two stores had. With every pack in all three, the replacement was sound and was allowed.
  The nodes now have a budget that is too high to bind, so packs go to two stores, as they did in this test before.

**Checked by someone who did not write the change: both are as strict.** With the fenced origin's load taken out of `group.advance`, the old script fails at `e2136dd8` and the new one at `5fe5cd58`, on the same expectation.
The second test still demands the refusal, which it can get only if some pack is in neither store that stays. It no longer runs at the default budget.
