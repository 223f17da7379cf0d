# librdkafka read nothing more after an outage

**Who found it.** CI, twice. The mixed history's consumers reported `NOT_COORDINATOR` in one run, and `REBALANCE_IN_PROGRESS` in another.

**A wrong guess.** We took the first for what any Kafka broker says when a coordinator moves, and excused it. After the second we read every place where librdkafka hands an error to its application.

| what it reports | when | what it does next |
| --- | --- | --- |
| `NOT_COORDINATOR`, `COORDINATOR_NOT_AVAILABLE` | only as the answer to OffsetFetch | It never asks again. It keeps its partitions and reads nothing, until the next rebalance. |
| `REBALANCE_IN_PROGRESS` | only as the answer to JoinGroup | It joins again. |
| a lost connection, a timeout, `COORDINATOR_LOAD_IN_PROGRESS` | for an OffsetFetch whose assignment it has lost meanwhile | It goes on with the new assignment. |

**The causes.** An OffsetFetch waits for a write of its group, and got `NOT_COORDINATOR` if that failed or the coordinator changed. A group carries on after that without a rebalance, so the consumer stayed idle.
With the store paused for 5 s at that moment, it had read nothing a minute later.

A waiting JoinGroup got `REBALANCE_IN_PROGRESS` when another of the same member came. Kafka leaves such a request unanswered. The client can still be waiting for it, if the other is an old one that a fault has held up.
That is by reading, since the run's record was not kept.

**The fix.** Both now get `COORDINATOR_LOAD_IN_PROGRESS`, which librdkafka retries without a word. It need not look for the coordinator, since any node relays the request.

**The tests.** `librdkafka-idles-after-a-failed-fetch-of-offsets`, `TestAFetchOfOffsetsWithoutACoordinatorIsToldToRetry` and `TestAJoinThatALateCopyReplacesIsToldToRetry`.
The histories [no longer excuse those codes](changed-tests/consumers-errors-are-judged.md).

**What it costs.** Nothing while all is well.
