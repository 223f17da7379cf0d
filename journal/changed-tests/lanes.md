# Lanes: `unknown` after an uploader, and no `--trust-catalog`

A replay may land any write that an uploader was told of ([r5-lanes](../r5-lanes.md)), so such a write is never `not_written`. Seeds, loads and deadlines are unchanged throughout.

| test | it demanded | it demands now | why |
| --- | --- | --- | --- |
| test/sim: `bug-a-slow-upload-outlives-its-name`, `21-a-pack-has-its-uploaders-epoch`, `21-a-closed-epoch-stalls-no-other-table`, `14-gc-races-a-paused-uploader`, `14-gc-races-a-forwarded-write` | `not-written` in time, and so that the attempt never lands. | `given-up` in the same time. That is `not-written`, or `unknown` if the write had reached a lane. Either way the run fails if the attempt lands. | As above. |
| test/sim: `24-a-write-is-refused-in-time-when-all-lose-the-store` | The only `unknown` answers are of writes that have landed. | Or of writes that have reached a lane. As before, each is then repeated and must land once. Each `not_written` is now checked against a replay too. | As above. |
| test/storefaults: `TestPromisesHoldWhileTheStoreFails`, for `failing`, `frozen` and `killed` | A write gets 503 `not_written`, and never lands. | That, or 504 `unknown` which says that it had gone to an uploader. Its repeat must then land once. `full`, and damaged requests, still demand 503. | A PUT that got no answer, or a proxy's 5xx, may have been stored. |
| test/operating: `TestWithTwoPackStoresAwayWritesAreRefusedUntilOneReturns`, `TestTwoPackStoresThatTakeNoPacks` | 503 within 5 s. | That, or that 504 within 5 s. Its repeat must then land once. | The third pack store may have the pack. |
| cases: `lists-count-an-unstamped-version`, `readers-of-every-kind-see-an-unstamped-version`, `a-full-store-acknowledges-without-the-log` | No client is told of an append that has no stamp. | The same, under classic turns. `TestAReadWaitsForItsTablesAnchor` has the foreseen versions. | A foreseen version may be seen without its stamp. The cases `holds-unstamped-writes-*` show that it is not lost. |
| test/sim: `08-forward-lost` | With the origin cut from the holder, the write waits, and lands within 1 s of the heal. | The same, with the uploader cut off too. `08-forward-lost-beside-a-relay` plays the old cut, and demands that the write lands at once. | The uploader's relay now lands it. |
| test/sim: the rule `Stamped` | An acknowledged version's swap is stamped. | Its anchor's is, and the new rule `Outlives` demands that a replay gives the version again. | That is the change. |
| test/sim: `17-a-pack-hangs-and-is-hedged` | The acknowledgment within 160 ms. | Within 100 ms, as it did before stamps. `TestAHedgedWriteIsExpectedToTakeOver100ms` is gone. | It holds in 200 of 200 seeds. |
| test/sim: the bug `NoWaitForStamp` | It was planted by `--trust-catalog`. | Peers' messages lose the revision of their swap. | The flag is gone. |
| test/sim: the counters `deleted` and `uploaded-again`, and the check of a swap's packs | They went by the pack that the origin heard of. | Also by any durable pack whose index has the write. | A holder may hear of a pack first. |

These went with `--trust-catalog`: `TestSeedsWithATrustedCatalog`, `TestScriptsWithATrustedCatalog`, and one case of `TestOnlyWhatAClientTakesForSavedWaitsForAStamp`.

Checked by someone who did not write the change: the seeds, loads and deadlines are the same, and the simulator is as strict: `given-up` still fails a run in which the attempt lands. `TestTwoPackStoresThatTakeNoPacks` is **weaker** than it need be: any probe of its 10 s may get 504, even once the node knows that it has lost the stores. The three cases that now use classic turns demand the same, but no longer of the default setting.
