# Allowances that scale, and requests that are unread

- **`TestJitter`** demanded 1.5 s for a silent peer after any two waits of 150 ms. That is the fault which was fixed. `own-waits`, `the-peers-waits` and `a-silent-link` demand the same after a wait of 300 ms.
  `one-wait` and `old-waits` have that longer wait too, and so are stricter. New rules cover waits of 110 and 200 ms.
- **`TestVeryStarvedNodesAreExpectedToEvictEachOther`** skipped. `TestVeryStarvedNodesEvictNoOne` plays the same script and seeds, and one more script, and fails on any eviction.
- **`TestAQueueOfVeryManyCountsAsLong`** is the same, for requests of which some has been read. Unread ones no longer count, as `TestRequestsThatAreStillInTheKernelMayBeVeryMany` demands.
- **`test/neighbours`** has the same loads and limits. With `-timed`, each node and the neighbour now have cores of their own.
- `TestAStreamSendsNothingMoreOnceItsTokenIsRevoked` only gives its handler an account.
- **`TestATenantIsHeldBelowItsFirstAllowance`** went with [the stricter pacing](../r7-a-noisy-tenant.md#the-decision) that it tested. Neither was in a release.

A second reading found each replacement as strict. `TestACrowdIsRefusedEarlyOnlyOnceManyHaveGivenUp` also went, with [the change that was taken back](../r7-overload.md#what-failed).
