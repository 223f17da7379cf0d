# Some changes were acknowledged without a stamp

**How it showed.** The store took no [stamps](r4-30-catalog-rolled-back-by-a-moment.md), and the catalog then came back from a snapshot. An added column, a drop, a new table, a namespace, a token and a
Kafka producer's id had all been acknowledged, and were lost unnoticed. The id would have been given out again. With a sound store and an etcd whose revision had been raised, so was a revocation.

**The cause.** Only what went through a swap waited for a stamp. The repeat of an alteration that had got 504 found nothing to do, and got 200. A drop gave up waiting and was acknowledged.
A new table and a revocation left only the catalog's position, and a failure to store that was ignored for the table. The rest left nothing.

**The fix.** The changes that are no swaps write the catalog's key `change`, whose revision counts as a swap's. Before any of them is acknowledged, or a change that is found to be made already,
the node waits for a stamp of the catalog's last change (`write.Service.AwaitStamp`). That replaces the objects with a position. A drop has no exception any more, but is still announced.

**The cost.** Each of these waits for one more read of the catalog and one pack; a producer's id does so once for every 128 ids or epoch. While the store takes no empty object they take effect and get 504,
after about 3 s, and a producer gets no id. A token that gets 504 must be revoked and made again. Format 4: the key `change`, which the release before ignores.

**The tests.** The cases `changes-are-acknowledged-without-a-stamp` and `bumped-catalog-forgets-what-is-no-swap`, `TestWithoutAStampNothingIsAcknowledged` and `TestAChangeThatIsNoSwapGetsAStampAndCommitsNothing`.

**What held.** By reading: appends, deletes, Kafka's batches and engines' commits answer every repeat through the machine, and so wait. A swap has at most 124 operations of etcd's 128.
Stamps are deleted only once their epoch has closed, when markers have overtaken them.
