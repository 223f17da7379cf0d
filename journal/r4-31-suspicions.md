# A slow holder's clock stopped retention, and the other suspicions

**How it showed.** By reading, and then in a test: if the holder's clock was behind by more than an expiry waits, none of a table's rows expired.

**The cause.** The holder keeps an expiry back until its own clock has reached the expiry's time. That one timed out, and the next had a later time.

**The fix.** From format 4 on, [the holder's clock is not asked](r4-29-suspicions.md). We also tried a failed look again with its old time, and took that out, since it helped only until an upgrade was finished.
That left the bug at format 3. There the holder must still doubt an older node, which goes by its own clock alone. So a newer node's expiry says how far it has searched, which an older one never sends, and is not kept back.
Only a holder or an owner that still runs 08d015a has the bug.

**The tests.** `TestAHoldersSlowClockHoldsNoExpiryUp`, `TestAtFormat3AHoldersSlowClockHoldsUpOnlyAnOlderNodesExpiry` and `TestAnExpirySaysHowFarItHasSearched`.

These were suspected too:

| suspicion | what we found |
| --- | --- |
| A first try lands after its repeat was told that its view had lapsed. | [Every refusal](r4-31-refusals.md) now goes through the marks (`TestARefusalHoldsForEveryTry`). |
| With short epochs, a slow repeat of an append outlives its name. | The marks outlast the name (`TestACommitIsRememberedForLongerThanItsName`). |
| A row that arrives between Spark's loads and is then deleted comes back with an overwrite. | An overwrite is refused if any load has seen a row that its target lacks, deleted since or not. |
| A DuckDB transaction that creates a table lands in part. | It does, and [that is left](r4-31-what-is-left.md). |
| A repeated delete outlasts its key while it searches. | [Its age counts from its arrival](r4-29-repeat-outlived-its-key.md), and the holder judges that. |
| A list of removed rows passes 2 GiB. | [Lists are no longer merged](r4-33-scattered-deletes.md) beyond 4 MiB. One set takes a bit a row at most, so it would need a table of billions of rows. |
| A new follower is sent expired rows whose files have gone. | `Omits` now counts those. |
