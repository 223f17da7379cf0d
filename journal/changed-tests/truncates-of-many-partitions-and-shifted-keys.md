# A write truncates more partitions, and shifted keys are open again

- `TestAWriteHasTheLastTruncationOfEachOfAFewOrigins` demanded that a write's 65th origin is refused, which was [a bug](../r6-truncate-of-many-partitions-left-rows.md). As `TestAWriteHasTheLastTruncationOfEachOriginUpToALimit` it demands the same of the 4,097th.
- `TestAShiftOfDeferrableKeysKeepsEveryRow` went with [the fix that was undone](../r6-shift-of-deferrable-keys-lost-rows.md). The case `real-debezium-loses-rows-when-a-deferrable-key-is-shifted` is expected to fail again, with its former pattern.
- `real-debezium-truncate-of-many-partitions-is-rejected` differs from its finder's script: it excludes the parent from the snapshot, as the reference says to, and so awaits one event fewer.
  Debezium's order of tables varies. In 2 of 12 runs the parent's copy landed last, and exactly those met [another, open bug](../r6-snapshots-mislead-truncates-and-moves.md) in the control.

Checked: a second reader found the limit and the shifted keys as strict. Leaving the parent out was weaker, and hid [a bug](../r6-twins-in-one-topic.md).
The parent is back, and with that fix the case held in 20 of 20 runs.
