# Confirmed commits of offsets were undone

**Found by** the independent test of Kafka's clients. The late commit was [known](r5-kafka-groups.md).

**What was seen.** After a rewind, a consumer's last commit was 200, and its group ended at 163. A commit that TCP delivered late undid a rewind.

**The cause.** A commit that goes back takes a second round, and its connection's later commits overtook it. It was then refused, and the client sent it again. A commit that went forward was never doubted.

**The fix.** In its second round a commit leaves out the partitions that later commits of its connection have set. Other requests about groups, but for heartbeats, wait for the connection's commits.
A member's commit is challenged whenever its last one came on another connection. Doing that only after a rewind would miss a member that goes back to an offset above its last commit.

**The tests** are in `test/kafka/commits_test.go`, with the cases `kafka-commit-after-a-rewind-is-undone` and `a-late-commit-undoes-a-consumers-rewind`.

**The cost.** A member's first commit on a new connection takes a second round. One that goes back to an older connection has it closed.

**What stays.** A new coordinator does not know the connections, so it doubts only commits that go back. Doubting all would close every consumer's connection at each change of the view.
A commit from outside the group has no member by which to tell a late one from a reset, and lands as it does in Apache Kafka. Neither was attempted.
