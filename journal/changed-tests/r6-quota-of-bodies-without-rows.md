# TestEveryRouteThatStoresABodyAsksTheQuotaAndTheRoom

It put its token over the quota with rows alone, and expected every route to refuse. That is the fault in [a load under a quota](../r6-load-under-a-quota.md).
It now spends the same bytes with `TakeAside`, which fills both buckets. Its routes and assertions are unchanged.

**Checked by someone who did not write the change, by reading: as strict, and the old setup was wrong.** It demanded that requests without rows wait for earlier rows. That rows alone cause a refusal is checked by `TestOnlyRowsWaitForALargeWrite`, for `/v1/writes` only.
