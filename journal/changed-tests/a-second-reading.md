# A second reading of the changed tests

Someone who wrote none of these changes read each one's diff.

| test | verdict |
| --- | --- |
| `real-debezium-truncate-of-many-partitions-is-rejected` | **It was eased,** and that hid [a bug](../r6-twins-in-one-topic.md). It is put back. |
| `TestAChangelogFailsJustAtABoundInsideAGap` | **It was eased** from 48 gaps to 32, with no record. It is put back, and held in 28 of 28 runs. |
| [`mixed-history-keyed`](a-group-may-lack-deleted-rows.md) | **It is weaker,** by just the rows of deleted keys, and P147 had been narrowed to match. P147 is whole again, and `a-keyed-tables-consumer-misses-a-deleted-keys-changes` is expected to fail. |
| [`a-power-cut-at-a-promotion-stops-the-catalog`](a-missed-moment-is-staged-again.md) | As strict. It starts again only before the fault and before any verdict. |
| the three scripts that left `test/sim/testdata/open` | Stricter. Only their comments changed. Each must now keep the same rule under the same 20 seeds. |
| the simulator's check of replays, and [its known stalls](known-stalls-and-lost-tokens.md) | Stricter. |
| the combined judge's C9 | Stricter. A remark became a check, and the former check stays. |
| [its Y9 and P139](the-combined-historys-judge.md) | Looser only for right answers, as that entry says. |
| `test_two_alterations_at_once_both_land` | It was an expected failure. `test_columns_that_are_added_at_once_each_get_their_own_values` now demands success, of four at once. `test_two_alterations_of_one_column_both_land` shows what is left. |
| `test_an_insert_lands_in_the_table_that_it_loaded` | Its variant with a plain rename is now `test_a_commit_follows_a_rename_once`, which must pass for every engine. The other variant excuses less. |
| `test_a_micro_batch_with_as_many_other_rows_is_not_dropped` | Stricter. It must pass, and a narrower test is expected to fail. |
| `kafka-paused-node-holds-producers`, the two cases of kafka-python's stalls, `errands-of-damaged-packs`, `sparks-table-of-manifests-fails` and `TestTwoPackStoresThatTakeNoPacks` | Stricter. |
| `kafka-producer-stranded-when-its-three-nodes-die` | As strict. Only its control waits. |
| the errands' creation of tables | As strict. It repeats only after `overtaken`. |
| [a full catalog](a-catalog-that-has-just-been-compacted.md), [the copy of removed ids](a-copy-of-removed-ids.md), [Spark's warm-up](a-stream-case-warms-spark-up.md) and [two tests that ran out of time](r6-tests-whose-own-work-ran-out-of-time.md) | As strict. Only their set-ups changed. |
| [the guards of published metadata](published-metadata-has-guards.md) | They allow the new form, and demand the same rows. |
| [a dropped name](r6-a-dropped-name-is-rescued.md), [a retried delete](r6-a-retried-delete-gets-its-answer.md) and [the changes of a deleted key](r6-changes-lack-a-deleted-key.md) | As strict. Each demands the new answer exactly. |
