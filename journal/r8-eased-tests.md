# The fifteen eased tests

A review of the history found that these had been eased, most of them after a failure. Each has its first strength again, or a replacement as strict if it was wrong.
A first form that fails is kept beside today's, and is excused for just that failure. Those that are long or need a quiet machine run only in `make release`.

The runs were on 32 cores at a load average of about 70, once each unless their entries say more.

| | test | now | outcome |
| --- | --- | --- | --- |
| 1 | `writes-take-the-room-that-a-full-stores-checkpoints-need` | [Its first load, and a second case with its first epochs.](changed-tests/r8-the-full-stores-first-load.md) | Holds. The second is expected to fail on a starved machine, and held here. |
| 2 | the fault test of swaps behind each other | [Three cases, at 1,500 writes a second and with Kafka.](changed-tests/r8-swaps-behind-each-other-at-their-first-load.md) | Two hold. Kafka with swaps of 500 ms is **expected to fail**. |
| 3 | `TestSeedsWithSwapsBehindEachOther` | [Its check of refusals was wrong, and is replaced.](changed-tests/r8-swaps-behind-each-other-and-their-refusals.md) [Small swaps meet a slow catalog.](changed-tests/r8-small-swaps-on-a-slow-catalog.md) | Holds. Small swaps are **expected to fail**, with stalls in 12 of 2,242 runs. |
| 4 | `TestSeedsWithKafkaProducersAndRollbacks` | [Its slow catalog, in a second sweep.](changed-tests/r8-small-swaps-on-a-slow-catalog.md) | **Expected to fail**, with stalls in 4 of 819 runs. |
| 5 | the peak day's Kafka producers | [The harsher ones, in a case on one machine.](changed-tests/r8-producers-that-never-leave-a-silent-zone.md) | **Expected to fail**, with a wait of 16.8 s. Not put back at full size. |
| 6 | the simulator's three tests of slow nodes | [They also run with the default budget.](changed-tests/r8-slow-nodes-with-the-default-budget.md) | One holds. Two are **expected to fail**, with waits of up to 126 ms where they allow 100. |
| 7 | `make test-cuts` | [`make test-cuts-crowded` has a cluster for every core.](changed-tests/r8-the-cut-tests-crowd-each-other-again.md) | **Expected to fail** by stalls. It held with four clusters at once, and has not run with 32. |
| 8 | `python-frame-doubles-between-two-releases` | [It has the client of `143dcc3b` again.](changed-tests/r8-frames-across-releases.md) | Holds, since the bug is fixed. |
| 9 | three cases of `load` | [Back, unchanged.](changed-tests/r8-three-cases-of-load-are-back.md) | **Expected to fail.** The files mean that as CSV. |
| 10 | `a-lost-region-costs-no-write-that-is-sent-again` | [Writes with receipts are sent again, and a second case sends the others.](changed-tests/r8-a-lost-region-sends-the-nameless-writes.md) | Holds. Without a receipt it is **expected to fail**. |
| 11 | `random-damage-costs-only-what-was-lost`, `restore-gives-up-only-what-is-lost` | [A second case takes no 422. The other was wrong, and is as strict.](changed-tests/r8-damage-without-refusals.md) | The second case is **expected to fail**. |
| 12 | `TestNoAnswerToADepotDependsOnAnothersRows` | [Only an attempt that may have landed is an excuse.](changed-tests/r8-the-twins-excuse-only-a-lost-answer.md) | Holds. |
| 13 | `errands-of-keyed-updates` | [It was wrong. A second case allows no gap.](changed-tests/r8-keyed-updates-without-a-gap.md) | Holds. |
| 14 | `holds-a-repeat-is-known-after-a-restore-without-the-secret` | [Back beside its heir.](changed-tests/r8-a-repeat-without-the-secret.md) | **Expected to fail.** A fix would let the store's readers test guesses. |
| 15 | `slow-etcd-gets-nodes-evicted` | [It already had its first header.](changed-tests/r8-the-slow-etcds-header-is-its-first.md) | **Expected to fail**, as before. |

## The tests that failed by chance

| test | outcome |
| --- | --- |
| `TestSeedsWithSwapsBehindEachOther` | It was wrong, and [is replaced](changed-tests/r8-swaps-behind-each-other-and-their-refusals.md). |
| `mixed-history-disks`, `mixed-history-moved-packs` | [Their judge was wrong.](changed-tests/r8-kafka-python-sleeps-after-any-outage.md) The seed that had shown it was not played again. |
| `TestASlowedTableTakesItsRateFairlyAndHoldsUpNoOther`, which is new | [The product is fixed.](r8-a-floods-waiters-shared-one-turn.md) |
| `25-origins-agree-on-each-groups-uploader` | [Its first script is an expected failure.](changed-tests/r8-lanes-near-a-split.md) |
| `TestASlowNodeLosesItsRoles` on real processes, `make test-cuts`, `slow-etcd-gets-nodes-evicted` | **Not mended.** They fail for known stalls on a machine that is far short of CPU. The first two passed in a merge tier at load averages of 50 to 100. |
| the four tests with the race detector, `TestAZoneAndTheCatalogAreLostTogether`, `holds-combined-history` | Each failed once, and was not traced. |
| any case with `# fails:` | It still passes when it holds, and the runner lists it. |
