# Nodes and commands deleted from a store that they had not checked

**How it showed.** Nodes that had refused another cluster's disk still deleted its packs. `pack-stores move` with a wrong `--store` exited 0, and a second run deleted every pack without copying it.
A cluster deleted another whose prefix was `staging`.

**The cause.** Only PUTs depended on the store's identity. The move took packs in the main store for copied once the list had changed. The sweep took any key under `staging/`.

**The fix and its cost.** The store's client asks for the required object before each batch of deletes, and the bundled store checks it with the delete. The move checks the main store before and after
it copies, and copies whatever it is about to delete. The sweep takes only `staging/ID/HASH/`. A new cluster is refused inside another's folders, or among objects that look like a cluster's.
That costs one HEAD for each batch. Files that an engine with lasting keys writes elsewhere under `staging/` are no longer deleted.

**The tests.** `TestNoStoreIsTrustedWithUploadsOrDeletesWithoutTheRequiredObject`, `TestAMoveChecksTheStoreAndDeletesNoPackThatItHasNotCopied`, `TestWhatOthersKeepUnderStagingIsLeftAlone`,
`TestANewClusterKeepsOutOfAnothersFolders`, and the cases `nodes-delete-from-another-clusters-store`, `move-with-the-wrong-store-destroys-packs` and `cluster-under-staging-is-deleted`.
