# A published table stayed broken after a lost file or a move of the store

**Found by** the independent test of the operator's tools.

**How it showed.** Engines failed on a table at rest whose newest manifest list was lost, or whose store had moved to another bucket.

**The cause.** A publication served for as long as its table did not change, and manifests have absolute URLs.

**The fix.** A publication notes the store's URL, and counts as lost at another. The publisher also looks at the newest snapshot's objects every few minutes. It adds a base if one is gone, and begins anew if they name another place. That takes about four requests for each table.

It does not look at position delete files or at earlier snapshots, and `verify` still reads no published object.

**The tests.** The cases `a-published-table-at-rest-never-mends-a-lost-file` and `a-move-to-another-bucket-breaks-a-published-table`.
