# A busy table's swaps exhausted the catalog's memory

**How it showed.** One `append` token sent 2,300 writes a second to one table. They landed in 15 swaps a second, and the bundled catalog grew by about 100 MiB a minute while its database stayed at 10 MB.
With transactions of 400 KiB, a member held 2,005 MiB after 5,000 of them, and would have gone on to 50,000. A long run of ordinary heavy writing to few tables does the same.

**The cause** is that of [the renames](r4-33-catalog-memory.md): etcd keeps 50,000 entries of its log whatever their size. That fix covered only changes of columns, and a swap of writes may have 768 KiB.

**The fix.** A member follows each transaction with [one empty entry for each 16 KiB of it](../internal/local/etcd/padding.go), in the background. Under the same transactions it now stays at 800 MiB of live memory.
Padding from the node, as for columns, would have put those requests on the way of every write.

**The cost.** Swaps of under 16 KiB cost nothing. At 250 bytes a write, 60,000 writes a second would add about 900 empty entries a second, in up to 20 batches. That was not measured under load.
An etcd of your own is not padded, but by default it keeps a tenth as many entries.

**The test.** `TestLargeTransactionsComeWithEntriesInProportion`.

**The attack.** Three real members, one at first of 08d015a, kept equal revisions and hashes through padded transactions, a follower that was paused for 108,000 entries, a kill of all three while padding was owed, and a full quota with its alarm. Nothing broke.
A transaction that ends in an error is not padded, although it may be in the log. Nodes take no writes while they know the catalog to be full, so that was left.
