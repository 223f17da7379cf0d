# A write truncates more partitions, and shifted keys are open again

- `TestAWriteHasTheLastTruncationOfEachOfAFewOrigins` demanded that a write's 65th origin is refused, which was [a bug](../r6-truncate-of-many-partitions-left-rows.md). As `TestAWriteHasTheLastTruncationOfEachOriginUpToALimit` it demands the same of the 4,097th.
- `TestAShiftOfDeferrableKeysKeepsEveryRow` went with [the fix that was undone](../r6-shift-of-deferrable-keys-lost-rows.md). The case `real-debezium-loses-rows-when-a-deferrable-key-is-shifted` is expected to fail again, with its former pattern.
