# The queue goes by measured use, and the simulator costs less

## Headroom

**The problem.** Tests under the race detector missed deadlines when their cores were about 88% full. Their weights are estimates, and the queue reacted only above 85%, by which time it had started the jobs.
It also overbooked by one job a second while the cores were calm, which they are while heavy tests set up their clusters.

| option | verdict |
| --- | --- |
| Measure every weight | It needs a quiet machine for half an hour, and is outdated by the next test. An average also hides bursts. Not done. |
| Start a job only while measured use, with the weights of the newest jobs, stays under 70% | Chosen. It needs no true weights. It can't help if jobs that are already running turn busy together. |
| Overbook only with jobs of under two cores, and by half and not by all | Chosen, for that case. |
| A session for each job | Chosen. With the kernel's autogroups, all jobs together had the share of one restarted node. A client got 0.27 s of CPU against 1.4 s, and a JVM took 17 s to start. |

These rules were tested in virtual time. What they cost a whole run had not been measured when this was written. A failed job's line now says how full its cores were.

Twelve tests were measured singly under the detector, on a crowded machine. Their averages were within their weights, at 1.2 to 4.0 cores, but their busiest five seconds took up to twice as much. So the weights stay.

The queue counts only the CPU of processes that a job waits for. That leaves out the clusters of the cases, so its total is too low.

## The simulator

It was the longest job, at over 13,000 s of CPU. Seconds of CPU on four cores of a crowded machine, with the same runs and the same counts:

| | drawn scripts, 100 seeds of three sweeps | written scripts, three seeds | their memory |
| --- | --- | --- | --- |
| before | 18.7, 18.3, 15.0 | 144 | 4.5 GB |
| the three changes below | 15.0, 15.5, 13.5 | 95 | 10 GB |
| and a ballast with `GOGC=200`, in place of 800 | 14.6, 14.5, 12.6 | 86 | 5.4 GB |

- Each answer ran a replay, and one swap may answer hundreds of writes with the same dice. They now share it. That check fell from 46% of the written scripts' profile to 12%.
- The check of holders built a map after every step, which was 6% of the drawn scripts.
- `Sscanf` on packs' keys was 4%.

`GOGC=200` without a ballast cost 22% more than 800, and 3,200 as much, in page faults. What remains is flat: a third is the machines' steps, and allocation is a quarter of the whole.

## One run with these rules

All jobs but `make sim` took 33.5 minutes at `34786351`, on 32 quiet cores and with a warm build cache. **The target of 25 is still missed.** No test missed a deadline. Two tests failed, each with and without the detector, for a field that was not pinned and for a batch's version.

| jobs | how many | their times added up, in s | CPU, in s |
| --- | --- | --- | --- |
| Go tests | 585 | 4,110 | 4,669 |
| the same under the race detector | 664 | 7,419 | 11,145 |
| cases, whose clusters' CPU is not counted | 436 | 10,727 | 3,233 |
| other targets | 12 | 2,096 | 3,960 |

The table has only the suites in which all jobs passed. The few samples that we took had the cores 15 to 45% in use, so the weights, and not the machine, set this time.
