# Small swaps meet a slow catalog again

Two sweeps of the simulator had stopped drawing swaps of a few writes together with a slow catalog, which can't carry the load in them. That also left every safety rule unchecked there.

| sweep | what it had left out | its first form now | of the seeds 1 to 10,000 |
| --- | --- | --- | --- |
| `TestSeedsWithSwapsBehindEachOther` | since `bffebf17`, swaps of 2,000 bytes in a quarter of the scripts with a fault of the catalog | `TestSmallSwapsBehindEachOtherOnASlowCatalogAreExpectedToStall` has them in all such scripts. | 12 of 2,242 runs stall, first seed 432 |
| `TestSeedsWithKafkaProducersAndRollbacks` | a catalog that is 430 to 570 ms away, for which it has 60 | `TestKafkaProducersBehindASlowCatalogAreExpectedToStall` | 4 of 819 runs stall, first seed 316 |

Both play the same seeds as the sweeps. They excuse only a wait of over 15 s, and any other broken rule fails them. None broke. The merge tier's 200 seeds show no stall. The two sweeps play what they did.

A second reading found the two older sweeps unchanged. A run that stalls ends there, so the rest of its script is not checked.
