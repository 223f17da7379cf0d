# The cut tests take turns

`make test-cuts` started as many clusters at once as there are cores, and each keeps [about one busy](../r5-cuts-on-a-busy-machine.md). So it had no room on a slower machine. All its loads are also in one process, where each write that waits has a socket. On a crowded machine that process ran out of its 20,000 files, and tests failed that had no stall of their own.

It now starts a cluster for every three cores. No test's limit, timing, load or seed has changed. The limit for the whole command has risen from 15 to 30 minutes, for machines with few cores.
As with [the last such change](cuts-run-alone.md), a pass says nothing about the 15 s on a machine that is short of CPU. At a load average of 250 on 32 cores, eight clusters at once stalled writers for up to 40 s, and Kafka's producers for over a minute.

A second reader found the same tests with the same limits. They no longer crowd each other, which none of them had set out to test.
