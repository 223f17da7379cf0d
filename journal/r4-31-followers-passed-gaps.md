# A follower was given a mark past rows that it had missed

**How it showed.** A follower whose node was paused through an expiry and a checkpoint got its mark, but not about 8,000 of 9,500 rows. So did one that was slow.

**The cause.** A feed that had fallen behind, and a follower that read by itself, both read whatever was left in the files.

**The fix.** Both, and a follower that comes back with `after=`, first check that every row since their version is still stored ([gaps.go](../internal/read/scan/gaps.go)).
The manifest's bounds alone would refuse a follower for good whenever one file had both its position and an expired row, so in doubt the history says where its version ends, and the ids are counted.

The cost: a follower that is behind retention now gets 410, and its user must choose where to go on. One that crosses a checkpoint on a table with recent expiries costs a read of the history.

**The tests.** `TestAFollowerThatComesBackGetsEveryRowOrIsRefused`, and the cases `slow-follower-silently-misses-expired-rows` and `follower-misses-rows-when-its-node-stalls`.

**The attack.** On a table with deletes, expiries and erasures, 1,455 followers began after random versions, half of them with a generation. Each got exactly its rows or a 410, and none got a 410 unless a later row had been deleted or was due to expire.
