# TestEveryRouteThatStoresABodyAsksTheQuotaAndTheRoom

It put its token over the quota with rows alone, and expected every route to refuse. That is the fault in [a load under a quota](../r6-load-under-a-quota.md).
It now spends the same bytes with `TakeAside`, which fills both buckets. Its routes and assertions are unchanged.
