# Ten thousand tables in one Kafka request

**How it showed.** One Produce request to 10,000 tables took 58 s, which was [put down to a want of CPU](r7-tiers-of-tests.md), and then to loading cold tables. Both were wrong.
A node reads the topics anew for each generation of a table that it meets, and begins such a read at most every 5 ms. Batches start one by one, so none shared a read: 50 s on any machine.

Each line is one or two runs of `TestOneRequestMayNameTenThousandTablesWithTheLongestNames`, at a load average of 200 to 300 on 32 cores.

| build | Produce | DescribeConfigs |
| --- | --- | --- |
| before | timed out at 60 s | timed out at 25 s in one of two runs |
| The tables of 256 topics are loaded together, and share one read of the topics. DescribeConfigs reads 64 at a time, not 8, and each once, not twice. | 14 and 18 s | 10 and 11 s |
| A claim no longer lists all that its own node keeps, which took 5 s of CPU. | 3.2 s | 6.2 s |

Starting the batches side by side was not tried. Their order and their streams belong to the connection's one goroutine, whereas filling caches ahead of it changes no outcome. A Fetch shares one read of the topics too, which was not timed.

**What is left.** With several nodes, a producer without idempotence still asks the peers once for each new partition, one after another, and each answer lists all that they keep.

**Found on the way.** A catalog member that was stopped during a compaction panicked, since etcd's handler commits to a database that has been closed. That call now fails instead.
