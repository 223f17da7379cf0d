# A slow uploader was found late on a starved machine

**How it showed.** In a run of the whole CI, `TestASlowNodeLosesItsRoles/uploader_40ms` failed under the race detector. The node last had a role 14.5 s after it became slow, and the limit is 5 s.

**What the logs say.** The node first called itself slow at about that time. So it got no role back: the verdict came late. Before it, all three nodes warned of a slow catalog, though only one had been delayed.
That takes three heartbeats in a row of 100 ms or more, or one that times out.

**The likely cause.** A node is slow if its round trip is 1.5 times a peer's and 20 ms more, after an allowance for its own late ticks. So 40 ms can't be seen while everyone's round trips take 40 ms, or while its ticks are over 32 ms late.
The warnings show that for the catalog's round trips. The logs have neither the pings nor the ticks, so for those it is inferred. [An earlier check](r4-35-checks.md#the-probe-for-a-slow-uploader) also saw this test fail on a starved machine.

**How often.** At load averages of 12 to 20, 16 runs with the race detector all passed, in 2.7 to 3.4 s. We did not try to starve them, so the rate under CI's load is unknown.

**Nothing was changed.** A smaller factor or allowance [brings healthy nodes nearer to being called slow](r3-2-slow-and-hung.md#a-slow-node-on-a-busy-machine), and would need those sweeps again.
A better rule would also compare the least round trips of the last seconds, which waiting for a CPU seldom raises. That was not built. The fault costs time, and no answer.
