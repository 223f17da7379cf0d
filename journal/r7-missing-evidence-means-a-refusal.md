# Missing evidence means a refusal

**The problem.** Four listed bugs had one shape. Where the evidence was lacking, the code guessed, and each guess had a case in which it was wrong.

| the guess | where it failed | now |
| --- | --- | --- |
| A bundled store that has run ever since nodes used it is the latest. | The cluster had moved to a copy within the hour, and the old store still ran. | A lost catalog always needs `--failed-at`, unless the cluster is a local one. The header by which a store vouched for itself is gone. |
| Markers without a date are a copy's if twenty came within 5 s. | A young cluster has fewer. | Only markers with a date count. A store without any is of unknown age, which needs `--accept-loss`. |
| A gain of the clocks below a tenth of `keep` is a stop, unless a node saw the step. | The clock was set while the owner was down, and rows of 90 days went after 82. | Any gain of over 15 minutes holds expiry. The comparison with the machine's uptime is gone. |
| A delete that fits into the memory by itself will fit. | Deletes in six tables each fitted. | The heap is measured before large ids are fetched, sent or encoded. |

**What it costs.** A restore with `--catalog` needs one more flag. A store that had been full for over ten seconds when the nodes stopped may need `--accept-loss`, although it has lost nothing. Every stop of the whole cluster for over 15 minutes needs `turntable retain` again, for each rule.

**Why the heap is measured.** [Two attempts](r6-large-deletes-and-memory.md) kept accounts, and failed because reads and caches never say when they have done with a set. The size of the heap needs no such point.
It includes garbage, so a request that would not fit first has a collection run, at most once a second. Work under way is counted both by its promise and by what it has allocated, which errs towards 503.
In one run of `large-deletes-in-several-tables-do-not-count-each-other` at its full size, three of the six deletes got 503 and all 18 reads succeeded. The nodes of 1 GiB took 824 and 592 MiB, against 1,091 and 1,135 before.
