# Partitions start by their own expired records

Both tests called `endsBefore`, which [the new rule](../r6-partition-starts.md) has replaced.

- `TestAPartitionStartsAfterItsOwnLastRecordHoweverLongItWasQuiet` asks the new search, with the same history and the same expected positions.
- `TestExpiredRecordsFromBeforeAnUpgradeAreExpectedToCountForEveryPartition` demanded a known fault, which is now left only where that history has been trimmed.
  As `TestTrimmedRecordsFromBeforeAnUpgradeAreExpectedToCountForEveryPartition` it trims the same history first.

**Checked by someone who did not write the change:** acceptable, by reading, but the first is a little narrower. It has the same history and positions, but compares `Ends` after `raiseEnds`, so the step from ends to starts is left to `TestAPartitionStartsAfterItsOwnExpiredRecordsAndNoOthers`. The old one was not wrong; its function has gone. The second pinned a known fault, and pins what is left of it with the same values.
