# The benchmark's tests run in turn

Under the race detector on a crowded machine, `TestAThirdOfTheDepotsReconnect` had no write acknowledged within its one second. It ran beside the fifteen loads of `TestPlantedBugsAreCaught`. It and the two other parallel tests of `sender_test.go` now run by themselves. Their demands are the same, so they still need an answer within that second.

A second reader found that only three calls of `t.Parallel` have gone.
