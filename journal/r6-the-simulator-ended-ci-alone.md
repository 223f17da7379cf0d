# The simulator ended CI alone

**Who found it.** CI, which took 85 of its 90 minutes.

**The cause.** The queue divided the cores by the jobs' estimated work, and a job kept the cores that it started on. Some 250 new cases shrank the simulator's share to four cores, and its estimate was far too low.
In one run the other jobs took about 48 minutes, and the simulator had not ended after 54.

| option | verdict |
| --- | --- |
| Fewer seeds | No. That eases a fault test. |
| Ten jobs of a tenth of the seeds | No. Most sweeps play a fraction of `-seeds`, and some checks need a large sweep, so it would be another test. |
| A truer estimate | It is outdated by the next test. |
| Give a running busy job all cores once the others have ended | Chosen. It needs no estimate, so the division by work is gone. |

**What failed first.** With more cores the simulator ran no faster. Go's runtime follows a new affinity, but not after a call of `runtime.GOMAXPROCS`, which the package `testing` makes. The simulator now undoes that, and its bound on runs asks for the number each time. Its seeds and scripts are the same.

Ten weights were far from what a run had measured, and were corrected. The model's test under the race detector takes 9.5 cores, and was booked with 3.

**The tests** are `TestARunningBusyJobGetsTheCoresThatTheOthersLeave` and `TestAMovedJobsChildrenGetItsNewCores`.
