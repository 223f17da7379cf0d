# The peak day beside faults

## The question

[The first runs](r5-peak-day-on-machines.md) held the peak day's rate, which one machine can't make. Does the cluster keep its promises and recover at that rate when a node is killed, and when a zone goes silent?
What happens during the slow spell near the start? And does asking an uploader again for a stamp end the watches that load the catalog's leader?

## Method

The machines and the load were as in the first runs, with a ramp of 15 s, 30 s of warm-up and 90 s measured. The build was `5f68bce4` with `d5a33a16`, the change to stamps. All six shards' reports are merged.
The hosts again took up to 55% of a node's time. **Each row is one run.**

| | writes a second | p50 / p99 / worst, s | writes given up | lookups that failed |
| --- | --- | --- | --- | --- |
| no fault | 100,000 | 0.27 / 6.8 / 16 | none | 77% |
| a node killed 25 s into the measured time, and a zone cut off from 52 to 62 s | 85,000 | 9.7 / 26 / 40 | 14% | 82% |

**No acknowledged write was lost, doubled or out of place in either run.** Both checks failed all the same, on [the follower that can't catch up](r5-peak-day-on-machines.md#the-failed-check). Stalls were not judged.
The second run was overloaded from its twelfth second on, long before its first fault. So it shows that the promises about data hold, and **nothing about how long a fault stalls a healthy cluster.**

## What the nodes' metrics show

- **In the second run the only uploader's machine lost up to half of its time,** and made 230 to 310 packs in 5 s, where 600 is usual. A second uploader took its share only after 30 s.
  Uploaders split on the bytes that they carry, so a guess is that one which is too slow to carry them splits late. The backlog never drained.
- **In the first run each bad spell was a burst of 429s on all nodes at once,** of 5,000 to 9,000 a second on each, at 20 and 70 s, and smaller at 90 and 110. In between the p99 of a span was 0.43 to 0.44 s at best.
  The metric does not say which limit refused them. A hot table whose checkpoints have fallen behind would look so.
- **Between the spells each node refused about 300 requests a second,** which is about the number of failed lookups. Every node's memory reached 6 GB within 70 s. We did not find which limit those met.
- **The change to stamps did what it was meant to.** After 80 s, three nodes got 8 to 13 MB a second from the catalog, and the others 2 to 5. Without it all twelve had 8 to 13.
  But p99 was worse than in the run without it, on other machines. So it is **not merged,** and waits for alternating runs.

## Next

Count 429s by the limit that gave them. Split uploaders on the bytes that are offered. Send marks during a catch-up. Overlap a hot table's checkpoints.
