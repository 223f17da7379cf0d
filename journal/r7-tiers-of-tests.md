# Three tiers of tests

**The problem.** CI ran 2,542 jobs in 46 to 55 minutes, and three of the last five submissions failed it. The README's `make test` had done 54 of 749 jobs after 20 minutes on three cores, and did not say how long it would take.
The queue's bookings set the time, and not the CPU: most jobs wait on timers.

## Options

| option | verdict |
| --- | --- |
| Book the cases at the 0.4 cores that they use, and not 0.8 | Saves about six minutes by estimate, and crowds the tests that assert deadlines. Not done. |
| A fixed list of short cases | It never plays the cases that a change has touched, unless they happen to be short. |
| **Fixed jobs by kind, and a fixed amount of work for the cases nearest to the change** | Chosen. It uses the ranking that `make gate` had. |
| Take the change from a file that names the last release | Needs upkeep, and goes stale unnoticed. |
| **Take it from the last day's commits on `main`** | Chosen. One commit always gives the same jobs, in any clone. |

The floods of `test/neighbours` booked 63 core-minutes, and the race detector on real processes over 200, so both are in the release tier. The fault suites now run without the detector in the merge tier, and both ways in the release tier.
The price is that a regression which only the release tier sees lands first.

**No dpkg.** An interrupted dpkg fails every later run. `tools/unpack-debian` has apt download a package and the libraries that the machine lacks, into a folder of its own, and unpacks them with `ar`.
It was tried with `nft`, `spin` and their libraries hidden. That showed a bug: the search for `*bin/*` matched the checkout's own `bin/`, and found a file of documentation.

## Runs

Each is a fresh clone on 32 cores, with the dependencies in Go's cache. The merge tier had 1,792 jobs, of which about 480 were cases.

| tier | conditions | builds | in all | result |
| --- | --- | --- | --- | --- |
| merge | beside other work, at a load average of 40 to 70 | 4:34 | 18:53 | 5 jobs failed |
| merge | on 29 cores | 2:07 | 16:42 | 2 jobs failed |
| merge | on all cores, at `d1e9b8ce` | 2:08 | 15:38 | passed. The forecast for its jobs was 18 minutes, and they took 13:28. |
| quick | on 3 cores, after the README's first command, which took 2:17 | 2:03 | 9:44 | 485 passed. The forecast for its jobs was 8 minutes, and they took 7:41. |

None of those failures was chance. Two were a data race in the new timing of the garbage collector, and one a missing page.
The other four were the commands' reference. We took it for stale and wrote it again, which cost the second run: a new flag's default was the temporary folder, which CI sets.

The release tier has not run as one command. Most of its parts ran by themselves while the code was changing, and found tests that had not been ported, and faults where two changes met, such as [the refused repeats of old Kafka batches](r7-keyed-digests.md).
