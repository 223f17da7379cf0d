# Partitions start by their own expired records

Both tests called `endsBefore`, which [the new rule](../r6-partition-starts.md) has replaced.

- `TestAPartitionStartsAfterItsOwnLastRecordHoweverLongItWasQuiet` asks the new search, with the same history and the same expected positions.
- `TestExpiredRecordsFromBeforeAnUpgradeAreExpectedToCountForEveryPartition` demanded a known fault, which is now left only where that history has been trimmed.
  As `TestTrimmedRecordsFromBeforeAnUpgradeAreExpectedToCountForEveryPartition` it trims the same history first.
