# The reader of `errands-of-keyed-updates` outlasts a node's fault

**The problem.** The case often could not be played, with 4b71e2c3 too, because its one reader got 410 for erased rows. [That had been seen before](eased-tests-put-back.md).

**The cause is in the test.** The errands erase within 75 s, with epochs of 0.5 s. That is 120 epochs, of which a period has (120 - 100) / 3 = 6. So a replaced row is promised to stay for only 3 s.
The reader asked a random node and waited 5 s for it, and a node's fault lasts for up to 18 s. A few unlucky choices in a row put it behind erasure, and 410 is the promised answer.

**The replacement** has the same writers, statements, faults, seed and deadline of erasure, and the same check of each update. A longer deadline would have been simpler, but statements would no longer meet erasure.

- Each node has a reader, and the first answer moves them all on. Together they ask about as often as the one did.
- A fault of the whole cluster can still outlast a period. After a 410 the reader goes on from a read of the table, and the updates in that gap are not judged. Such a run used to judge nothing.
- A 410 is a bug if the reader was less than a period behind. The case can't be played if gaps add up to a quarter of the load's time, or if no update was judged.
- It now reads until the last statement has ended. Without a gap, it must have judged at least as many updates as DuckDB has reported.

**Runs,** at load averages of 50 to 150 on 32 cores: the old case got 410 in one of one. With a reader for each node it held in four of four (three with seed 1, one with seed 3), with no gap, and judged 26 to 58 updates. Only the last two had the check of DuckDB's count.
A copy whose readers all stopped for 15 s got the 410, went on, and held.

A second reading found the check of each update unchanged, and two checks added. It is looser only in a gap, where the old case could not be played at all.
