# An empty pack store was taken for another, and stopped a restore

**How it showed.** `TestRestoreFindsTheTailInTwoPackStores` failed once, when its restore happened to get ports one above the cluster's. Its error was not kept, but the logs showed the empty store on the port that another had had.

**The cause.** An empty store is named after its address. If another store first had that address, both had one name, and were called the same store.

**The fix.** The empty one gets another name. It costs nothing.

**The test.** `TestAnEmptyStoreIsEnlistedAtAnAddressThatAnotherFirstHad`.
