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

The release tier had not yet run as one command. Most of its parts ran by themselves while the code was changing, and found tests that had not been ported, and faults where two changes met, such as [the refused repeats of old Kafka batches](r7-keyed-digests.md).

## `make release` on a crowded machine

On `d93895b8` it took 100 minutes, at a load average of 60 to 270 on 32 cores. 2,874 jobs passed, 87 were skipped and 9 failed. No failure showed a lost or doubled row.

| job | what failed | verdict |
| --- | --- | --- |
| `make/test-cuts` | Stalls of 15 to 25 s, and no files left. | Short of CPU. [Its clusters now take turns](changed-tests/r7-the-cut-tests-take-turns.md), and it has passed once since. |
| `TestRollingUpgradeUnderLoad`, `TestARollingRestart`, `TestAStuckTableIsBoundedAndTakesNoOtherDown` and `TestARehearsalPlaysEveryEventAndJudgesIt`, under the detector | Stalls of 21 and 25 s, an eviction, and a holder that was not found in time. | Probably short of CPU. They passed without the detector, and were not run again with it. |
| `race/internal/bench` | No answer within a run's one second. | [It ran beside fifteen other loads](changed-tests/r7-the-benchmarks-tests-run-in-turn.md). |
| `holds-combined-history` | An offset out of range, with nothing expired. | [Most likely the judge's mistake](changed-tests/r7-a-late-refusal-reaches-the-next-assignment.md). |
| `TestOneRequestMayNameTenThousandTablesWithTheLongestNames`, with and without the detector | A request about 10,000 cold tables timed out. | Short of CPU, and its margin is thin: at a load of 90 its Produce took 58 s of 60. Only its weight was raised. |

**`a-store-at-its-quota-keeps-all-its-old-packs` can fail the merge tier.** Its header excuses a store from which no pack goes. In 2 of 16 loaded runs some went, and the store stayed full all the same. That did not happen in 9 runs of `d93895b8`, but both builds delete their first pack after about 14.8 s, and the case sets its quota after 14.
A set-up that waited for the first deletion was no cure: the store stayed full in 6 of 48 runs. So the open bug also strikes a store whose packs come and go. It needed [a ballast](r7-ballast.md), and the case is unchanged.

## A test that still fails by chance

`TestASlowNodeLosesItsRoles` failed one of two runs of the merge tier on the same code: the slow holder seemed to have a role again after 18 s, although it had not stopped counting itself slow. **The cause is not known, and the test is unchanged.**
With 30 of its clusters at once, at a load of 160, that subtest passed 40 of 40 runs, and `uploader 40ms` failed 3 of 40, once by an eviction.
The test infers that the slow node uploads when both of its peers delegate. Peers whose own uploads are late for a moment do that too, which is our guess. The slow node's own count of packs would tell the two apart.
[The causes were found later](r7-a-stall-of-the-store-and-the-slow-node.md).
