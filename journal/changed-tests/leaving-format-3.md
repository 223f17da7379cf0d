# Tests of running at format 3

Nodes [no longer run at format 3](../r5-leaving-format-3.md), nor tell unreleased builds from `08d015a`. No load, limit or seed has changed.

## Cases

| case | it demanded | it demands now |
| --- | --- | --- |
| `holds-a-cluster-of-08d015a-is-upgraded-whole`, now `holds-an-earlier-cluster-is-upgraded-whole` | Everything carries over a rolling upgrade from `08d015a`. | The same of a rolling upgrade from `52f489f5`, and of a stopped one from `08d015a`. |
| `holds-long-tails-of-08d015a-outlive-the-catalog`, now `holds-an-earlier-releases-long-tails-outlive-the-catalog` | Tails outlive the catalog after that upgrade. | The same after both. |
| `token-revoked-during-an-upgrade-comes-back` | A token revoked through an old node stays revoked. | The same after both. |
| `an-upgrade-within-format-3-leaves-tables-unreadable`, now `an-unfinished-upgrade-is-undone` | `258a35c` is refused or upgraded under load, and reads every row when put back. | `52f489f5` is upgraded, and reads every row when put back. A refusal fails. |
| `an-early-cluster-without-data-files-is-admitted`, now `a-new-node-reads-the-old-nodes-checkpoints` | Beside `258a35c` a node is refused, or no read complains of lineage. | Beside `52f489f5` it joins, and every read gives the row. |
| `a-node-joins-only-a-release-without-data-files`, now `a-node-joins-only-the-release-before` | Refused beside `258a35c`, and admitted beside `08d015a`. | Refused with advice (in the words of an unsupported format) beside `08d015a`, and admitted beside `52f489f5`. The old nodes go on taking writes. |
| `spark-spoils-a-column-called-row-operation` | Its table came by a rolling upgrade from `08d015a`. | It comes by a stopped one. The demands are the same. |

## Go tests

| test | change |
| --- | --- |
| test/upgrade | It names no fixed format, and runs from `52f489f5` as well as from this checkout. |
| test/formats | It also opens a fixture of `52f489f5`, and demands that a restored cluster is at format 4 or above. |
| rollback's `build_test.go` | Removed with the detection of unreleased builds. |
| `TestNoMarkerIsRecordedBeforeTheUpgradeIsFinished` | Now `TestFormat3IsRaisedOnlyOnTheClustersOwnStore`. A node that does not raise the format is refused, records no marker, and stores nothing. |
| `TestTheListsOfLandedObjectsAreBoundedAndFitInTheLargestSwap`, `TestATokensSuccessorStagesElsewhere`, `TestWritersNeverGetTheStatisticsOfReaders` | The part for format 3 is gone, and that for format 4 is the same. |
| `TestKeysWriteOnlyForAWriterThatMay` | It expected the folder of the token's name, as at format 3. It expects that of the token's id. |
| `TestAJoinDismissesTheProducersThatItWouldHarm` | It expected a producer without an id that knows three nodes to be dismissed, as at format 3. At format 4 that producer keeps its partitions and its connection. |
| `TestLibrdkafkaHearsOfANewLeaderOnlyOnceItHasSortedItsRecords` | For the same reason it begins with two nodes, so that the producer is still dismissed. |
| `TestFollowBeginsAfterAVersionOnANodeThatCannotResume` | Now `TestFollowBeginsAfterAVersion`, without the node that refuses `from_row`. |

Checked by someone who did not write the change: as strict for what is still offered, with the same loads, epochs and limits, and the two cases that accepted a refusal no longer do. Nothing tests any more that a cluster of an unreleased build, such as `258a35c`, is left unharmed.
