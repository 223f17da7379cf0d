# Stalled followers kept a copy of their last block

**How it showed.** `TestStalledFollowers` took a node to 1,038 MiB, where 1,024 are allowed. That was no rare chance: four of seven runs failed.

**The wrong guesses** were pushed followers, read-ahead, the index, the larger caches and huge pages. The test's node has 1 GiB, so the last two do not apply.
A heap profile showed 376 MiB in `socket.Gatherer`, which [joins a long write's TLS records](r7-a-writes-garbage-and-packets.md). A block of 32 KiB and its slack take a buffer of 64 KiB. Each of 6,000 followers kept one while its client did not read, and nothing was charged for it.

| build | runs | peak in MiB |
| --- | --- | --- |
| `4b71e2c3` | 6 | 661 to 792 |
| before | 7 | 994 to 1,041 |
| Only 128 connections for each GiB gather at a time, and the others write straight through. | 9 | 720 to 797 |
| Also, a strained node's ceiling is 64 MiB lower unless it has very many writes. | 40 | 660 to 791, and over 750 in four |
| The same, with huge pages asked for the whole heap | 3 | 730 to 761 |

The machine had 32 cores and a load average of 150 to 350. What the lower ceiling costs in CPU was not measured.

To charge the buffer to each follower would have halved their number. The price of the bound is that 128 stalled clients end the gathering for the others, whose long answers then take more system calls.
Each follower still keeps a reader of 8 KiB, only to notice its client leave. That is 48 MiB here, and was left alone, since the reader also dates the next request.

**The other tests** of `test/memory` took at most 529 of their 1,024 MiB, or 409 of 512. The case `large-deletes-in-several-tables-do-not-count-each-other` took 891 of 1,024 in its one run, which was not looked into.
