# Twenty fault tests that had been eased

A review found that these had become weaker between `52f489f5` and `143dcc3b`. This is where each stands.

| test | what had been eased | now |
| --- | --- | --- |
| the tests of a failing store | 504 passed for a whole outage. | `holds-only-the-first-writes-of-an-outage-are-unknown` and `TestTwoPackStoresThatTakeNoPacks` demand 503 for every write from 5 s on. [The first writes can't be known.](../r6-unknown-answers-without-the-store.md) |
| four cases of unstamped versions | They chose classic turns. | `holds-what-was-shown-without-a-stamp-outlives-the-catalog` and `holds-a-repeated-frame-tells-where-its-pieces-are` play the defaults. On a full store a drop shows before it is acknowledged, and a restore takes it back and says so. |
| `05-reply-lost-and-retried-elsewhere` | The lanes were opened first. | `05-reply-lost-while-a-lane-opens` loses only the reply of the swap that lands. It holds for 300 seeds. |
| `25-appends-wait-for-no-deletes-stamp` | A third of the load. | A second script has the old load, and holds for 300 seeds. The replay behind a placeholder is checked at any length of tail. The old `tail 40 40` came after `nodes`, so it bound only the checker, and is left out. |
| `25-origins-agree-on-each-groups-uploader` | More load, even deals and longer waits. | With the old load and deals, 7 of 300 seeds still open one or two lanes late, or make an anchor. `25-origins-agree-near-a-split` has that load, and bounds the lanes and the stall. It is not as strict as the first script, and the seeds were not traced. |
| the uploader's scripted faults | One pack of its own for a write, where four ship. | `TestWithItsUsualPacksAWriteIsDurableAsSoonAsOneIsStored` plays 256 combinations of fates with four. `TestAStoreIsNotReplacedWhileAnotherHasComeBackOldUnnoticed` keeps its budget. |
| `holds-a-renewed-generation-admits-only-what-is-safe` | It also lost the settings log. | `holds-a-restore-with-a-whole-log-keeps-the-generation` has the old set-up. |
| `errands-of-damaged-packs` | 6 rounds. | 12 again. Java's producer in the mixed history keeps its own session. |
| `mixed-history-lost-catalogs` | No clients with tokens. | [They are back.](known-stalls-and-lost-tokens.md) |
| the histories with engines | All chose `snapshot`. | `holds-combined-history` has the default level. |
| the planted bugs outside the simulator | Removed. | Three were planted once, as below. They are not kept as patches, which every rename broke. |

## Not put back

| test | why not |
| --- | --- |
| the peaks of `TestATableAtSteadyLoadStaysLevel` | In five more runs of a level table, the third window's peak was 0.87 to 1.10 times the second's, but the second's was up to 1.34 times the first's. It has failed at 1.30 before, so 1.25 would fail by chance. |
| `slow-etcd-gets-nodes-evicted` | It held in one more run, with a longest wait of 7 s. Its stall comes only now and then, and has no fix. An eviction or a lost write still fails it. |
| the five tries of `_unstamped.py` | Six runs on a crowded machine each needed only one. But a late write rightly waits for a stamp, so one try would fail by chance. The fault is played and judged once. |
| the 10,000 repeats of a bundle under the race detector | Not run again. [Its bug is open](../r6-a-paced-bundle-is-refused-in-part.md), and is a known issue. |
| `joiners-swamp-a-crowded-cluster` in CI, and the cuts beside other jobs | Not run again. Both need cores of their own. Evictions and stalls on a machine that is short of CPU are known issues. |
| the restore's loop in `_mixed_replays.py` | Not run again. A restore still can't tell a late PUT of a pack from a node that runs, and then says to begin again. No fix was built. |
| the progress of groups between faults, and exact jumps of offsets | Both need new rules in the judges, which were not written. |

## Planted bugs

| the bug | result |
| --- | --- |
| A node's replay leaves out each table's last convoy. | `holds-unstamped-writes-after-a-rollback` and `-when-a-sleeper-wakes` fail. **`mixed-history-short-replays` held,** so its seed 1 does not check a node's own replay. |
| A restore replays no convoy. | `mixed-history-short-replays` fails, with 47 lost HTTP writes and 243 lost records. |
| A fetch at one offset in 50 begins 20 further on. | `mixed-history-shared-turns` fails, with skipped rows. |

## Other changes

Three expected failures of Kafka producers now also demand that the records land in the end.
The errands create tables with a revision. `errands-of-details` had once found a dropped table's name taken, most likely by a late attempt of its own creation.

`errands-of-keyed-updates` could not be played in three runs of three on a crowded machine. Faults held its reader for 8 s or more, which is a whole period of erasure there, so it rightly got 410. It is unchanged.

Checked: a second reader found the changes stricter than before, but did not read the four new cases.
