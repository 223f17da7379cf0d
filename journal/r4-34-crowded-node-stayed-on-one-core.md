# A node on a crowded machine stayed on one core

**How it showed.** CI found it. `TestASlowNodeLosesItsRoles` failed in most runs on a [crowded host](r4-35-crowded-host.md). The nodes' ticks were up to 600 ms late, which hid the 40 ms that the test adds to one of them.

**The cause,** or one part of it. A node runs on one core until it uses 60% of that. A thread on a crowded machine gets less, however much work waits for it. So a node went back to one core after each burst, and its goroutines queued there.

**The fix.** A node that is not idle, and whose look at its own CPU time comes over 20 ms late, stays on several cores for 15 s.
With a first form of that rule (5 s, and for idle nodes too) and without, side by side at a load average of 140, the slow uploader last had a role after 3.6 and 4.8 s against 9.7 and 8.0 s. The limit is 5 s.

**The test** is `TestAProcessThatIsKeptWaitingLeavesItsOneCore`.

**The cost** was 2 to 9% more CPU in those runs, and is none where looks are on time. It makes no CPU, so a machine that has none left still fails such tests.
