# A starved node made all writes wait for stamps, and kept its readers

**Found by** the test of why a busy cluster falls behind.

**How it showed.** One of six nodes shared its core with seven busy processes. For 10 s after that, all nodes' writes waited 36 ms on average for a stamp. While it lasted, that node's follower fell 21 s behind, and its own writers waited 19 s.

**The causes.** A node that finds itself slow uploaded its own packs, and each of their versions is an anchor. And a node that is behind sent only writes away, so its readers took the CPU with which it would have refused those.

**The fix.** A slow node stays in the lane once its uploader has said that it takes 256 KiB a second. A node that diverts writes answers 503 to reads of rows too. After 3 s of that it ends its followers' streams; to end them at once would break streams for every short spell.

**The tests** are `a-slow-node-makes-all-writes-wait-for-stamps`, `a-starved-node-keeps-its-followers-and-writers`, `TestASlowNodeUploadsItsOwnPacksOnlyInAQuietCluster`, `TestANodeThatIsBehindSendsItsReadersAwayAndLaterItsFollowers` and `TestANodeThatDivertsEndsItsStreams`.
In one run of each case on a quiet machine, the mean wait for a stamp was 0.0 ms, the follower was 4.7 s behind, and the node's writers waited 5.1 s. The two loads are far below the cluster's capacity, and are not fitted to it.

**The cost.** In a busy cluster, a node that really is far away sends its rows to a distant uploader. We did not measure that. A follower that does not resume loses its stream where it would have lagged.

**Not fixed.** Such a node keeps its Kafka clients.
