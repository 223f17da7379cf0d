# Packs follow the load, and checkpoints keep to a budget

**These were written for a cluster with no limit on its PUTs,** which was the default. By default a write at a light load now waits up to 50 ms for a pack.
They now say `budget 0`, as `--put-budget 0` does, and so play exactly what they did. Their limits, loads and seeds are the same. Every other script and seed runs with the new default.

- `TestASlowNodeLosesItsRoles` and `TestManySlowNodesLoseTheirRoles` allow no wait over 100 ms at 200 writes a second. With the default they had 132 to 169.
- `TestAnUploaderThatIsALittleFarAwayIsLeft` allows a p99 of 70 ms at 750 writes a second. With the default it had 70.6.
- `TestSeedsWithAViewAndAnEpochThatGoBack` broke no rule with the default, but forgot only 6 joins where it wants 10. `TestSeedsWithUnnamedWritesAndRollbacksInARow` plays the same kind of script with the default.

**`TestAPutBudgetThatCannotHoldIsReported`** needs checkpoints that don't fit in the budget. They now wait, so the test found that it proved nothing. It sets `--erase-within 5m`, which does not let them wait. Its load and checks are the same.

A second reading found the limits, loads and seeds unchanged. But the seeds with a view and an epoch that go back no longer ran with the default, so they now run both ways.
