# Larger filters and parts

None of these is a fault test. Each pinned a size that has changed on purpose.

| test | change |
| --- | --- |
| `TestLargeRunsAndSegments` | The prefetch has as many requests as before, but one is now for the large run's index. So that run's first lookup must take one request, where two were allowed. |
| `TestAPassReadsOnlyWhatTheCacheLacksAndMissesNoName` | Its bound is the same sum, with filters of 4.5 bytes a name in place of 3. |
| `TestACheckpointLeavesNoSmallLastPart` | Its writes have 1,600 bytes in place of 100, so that they still make three parts. `TestSmallWritesFillAPart` has the small ones. |
| `BenchmarkMayHold` | It has the peak day's 61 million keys, in place of ten million. |

A second reading found these as described, and two more. `TestAMillionProducersStayInOneChain` allows 40 requests in place of 20, since the pieces of a prefetch were halved. Two tests of checkpoints were given a node, and assert the same.
