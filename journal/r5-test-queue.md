# One queue for the tests

**The problem.** CI took 44 to 47 minutes, in stages that each waited for their slowest test. It also failed now and then, since tests with deadlines shared their cores with compilers and the simulator.

**The choice** is [one queue](../test/queue/README.md) of about 1,700 jobs, the longest first, each with a weight in cores.

**What went wrong.** All of these runs shared their 32 cores with other work, so none gives the time of a quiet machine.

| what was tried | what happened |
| --- | --- |
| The cut tests at their average weight, 4.7 cores | Their 28 clusters need about 26 at once, and got 8 or 9. [Writes waited up to 30 s.](r5-cuts-on-a-busy-machine.md) |
| Six cut tests at a time | Taken back, since it [makes the tests easier](r4-35-crowded-host.md). |
| The cut tests first and alone | They passed in 118 s, with 761 s of CPU. This stays. |
| Weights of 0.6 times under the race detector, and room that grows while cores are idle | The room grew while the cut tests ended, and 38 jobs then started within 90 s. At about 88% of the cores, seven tests missed deadlines or timed out, three of them erasure's 48 s. Without the detector those take 29 to 34 s. |
| The former weights, and one more job a second while the cores are under half in use | This stays for light jobs, under [a bound on measured use](r5-headroom-in-the-queue.md). |
| The simulator on four cores | It had used 3,460 s of CPU after 18 minutes and was not done. Its estimate now gives it more. A job keeps the cores that it starts on. |

The 908 short jobs without the detector took 8 minutes, beside another queue.

**The limit.** The jobs with deadlines weigh about 44,000 core-seconds, so at 85% of 26 cores they need 33 minutes. **The target of 25 is missed** at these weights.
Most weights under the detector are estimates. Measured ones from a quiet machine are the next step, and then less CPU for each cluster.

**Three failures that came only now and then.**

- After a ninth alteration the whole list of snapshots was dropped, so a PyIceberg delete under way could not find the one that it had read. Now only the oldest go.
- Keys that the store refused within half a second of their fetch were not replaced, and a write got 503. That pause now counts only from the last refusal.
- The benchmark's planted `reordered` bug was no bug if its write had begun before any other ended. The stand-in node now puts that write off for 3 s first.
