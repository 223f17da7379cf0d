# The mixed history's consumer committed its old positions

**Who found it.** CI. `mixed-history-shared-turns` failed once with `P140 commit-forgotten`, 12 s after all nodes were killed. CI kept no record, so the cause is inferred.

**The cause** is in the test's consumer. It kept its positions across a rebalance. librdkafka fetches the group's offsets when it is given its partitions. The consumer could then commit its older, higher positions, and read on from the fetched ones, below its own commit.
The independent record of all kinds of client showed that race 11 times in 486 assignments, and never a record below a commit from before the assignment.

**The fix.** The consumer forgets its positions at each assignment. The judge is [unchanged](changed-tests/a-consumer-forgets-its-positions.md). A history that fails now leaves its record and logs in `bin/records/`.

**The test** of the promise itself is `holds-a-member-resumes-from-its-commit`, which CI now plays.
