# A restore gave generations and offsets out twice

**Found by** the test of the operator's tools, in three ways. Each time a reader resumed with 200 and passed over acknowledged rows.

| how | the cause | the fix | the case |
| --- | --- | --- | --- |
| A table that was dropped in the cut was undropped again. | Only a lost undrop with a note renewed a dropped table. | A promotion does too, and a restore from a store that may be old. | `a-reader-resumes-past-lost-versions-of-a-table-that-is-undropped-again` |
| A table that was younger than a copy of the store was made again. | It got the lost table's id. | A restore with a doubt about the store's age skips 1,000 ids. | `a-table-that-is-made-again-after-a-restore-has-the-lost-ones-generation` |
| There were two restores from one copy. | Both had the same epoch, from which the generation and the jump come. | With that doubt, the generation gets a random part, and the jump a million for each second since the store's evidence. | `a-second-restore-from-one-copy-gives-out-the-same-generation-and-offsets` |

**The options.** To add the epochs that the clock says have passed would forget the keys that senders are about to repeat. They can't go into the generation alone either, since nodes read the restore's epoch from it.

**What is left.** Two restores from one copy have the same generation with a chance of about one in 500,000 for each that a client has seen. They skip the same ids, so tables that are made after each can still be confused. So can those beyond the first 1,000 that were lost.
