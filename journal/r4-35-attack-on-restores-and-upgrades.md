# An attack on giving up losses, on upgrades, and on some late fixes

It found [a restore that gave up sound rows](r4-30-restore-passed-over-inputs-with-erased-rows.md), [a stale alteration that succeeded](r4-31-stale-alteration-of-a-reused-name.md),
[creations that did not wait for a stamp](r4-30-repeat-heard-of-an-unstamped-creation.md), and [a limit of the fix for large tails](r4-34-large-tail-got-its-holder-evicted.md). The rest held. Its scripts were not kept.

| what was tried | what was demanded |
| --- | --- |
| Eight histories of eight tables, with deletes, alterations, rejects, and engines' appends, updates and deletes. Packs, parts or the catalog were lost, and given up by a restore or by a delete. | Every other row with its values, in each version, also for PyIceberg and DuckDB and after garbage collection. What a lost catalog left out was still in the store. |
| Four rolling upgrades from `08d015a` under load, with kills, pauses and steps back: shared turns, classic turns, and pack stores | Each row once in its acknowledged version, repeats, deletes, Kafka's records in order, tokens, columns and tables; and all that again after a restore |
| `SharedSets.Gather` from four goroutines, with failed and cancelled fetches and sets that left memory | The union of the sets that were asked for |
| `/healthz` while a node was paused, restarted, or cut from its peers, the catalog or the store | It answers 200, and only a working member calls a process evicted |
| A thousand connections that remove what does not exist, each time with [an uncharged read](r4-30-stamp-queued-behind-its-own-client.md) | No other client was refused, and no node evicted. Their p99 rose 1.1 to 2.7 times, on an overloaded machine. |

`errMarkerLost`, `rollback.Deletable` and `deliveredAfterAll` were only read, and nothing was found.
