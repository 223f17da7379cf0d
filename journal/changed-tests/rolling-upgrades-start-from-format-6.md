# Rolling upgrades start from format 6

Nodes [no longer run below format 6](../r7-run-only-at-format-6.md), so no test can run this build beside `52f489f5` or `143dcc3b`. No limit, timing, workload or seed has changed.

| tests | change |
| --- | --- |
| `TestRollingUpgradeFromTheReleaseBeforeUnderLoad`, `a-new-node-reads-the-old-nodes-checkpoints`, `an-unfinished-upgrade-is-undone`, `a-put-back-refuses-the-repeat-of-a-micro-batch`, `a-full-store-of-the-last-release-*`, `before-finish-upgrade-*`, and the mixed history's `FAULTS=upgrade` | The old release is `4b71e2c3`. The mixed history now judges consumers and offsets during the upgrade too. |
| `a-node-joins-only-the-release-before` | It joins `4b71e2c3`, and is refused beside all three earlier releases. |
| `holds-an-earlier-cluster-is-upgraded-whole`, `holds-an-earlier-releases-long-tails-*`, `token-revoked-during-an-upgrade-comes-back` | They play four releases in place of two. Three are stopped first. |
| `an-upgrade-shuts-a-token-out-of-its-own-group`, `a-load-of-the-last-release-cannot-be-finished` | The same old data, upgraded with a stop. |
| `a-secret-changed-after-a-put-back-*`, `a-secret-changed-during-an-upgrade-*`, `a-stale-producers-key-*` | `4b71e2c3` makes the same mixed state, and this build then upgrades it with a stop. |
| `TestTheProducersKeyFollowsTheSecretOnlyWhileNoMemberUsesTheStoredOne` | Its step of a view without members is at format 6, since this build stores none below that as a member. |
| `TestAnErasedTablesNameGoesOnFromItsEnd`, `TestLastingSnapshotsOutliveTheTakingOfAUsedName` | They run at formats 6 and 7, in place of 5 and 6. |

These tested only that a node at format 4 or 5 holds a feature back, and have gone with that code: `TestRollingUpgradeFromFormat5UnderLoad`, `TestFormat4CanBePutBackUnderLoadAfterAHistoryHasBegun`,
`TestKafkaColumnsWaitForTheirFormat`, `TestNestedColumnsAndUnitsWaitForTheirFormat`, `TestNoFileIsSortedBeforeAnUpgradeIsFinished`, `TestNoBatchShrinksWhileAnEarlierReleaseMayReadIt` and
`TestAMicroBatchKeepsItsOldDigestUntilTheUpgradeIsFinished`. `test/formats` still repeats each old release's Kafka batch after the upgrade.

A second reading found the ported cases as strict, and the mixed history stricter. The seven tests that have gone needed a node of this build at format 4 or 5.
