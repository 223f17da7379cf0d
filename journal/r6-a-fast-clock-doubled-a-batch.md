# A batch from a fast clock landed again after an erasure

**Who found it.** The test of the listed bugs. A record that was stamped a week ahead was repeated after its table had been replaced and erased, and landed in the new one.

**The cause.** Any timestamp from after the drop counted as proof that the batch was new.

**The fix.** A timestamp counts only if it is at most 15 minutes old, and at most three epochs ahead.
A clock that is ahead by as much as the repeat is late, within that margin, still passes. To ignore timestamps would refuse every idle producer, and an exact rule needs the end of each erased stream for ever.

**The tests** are `kafka-batch-from-a-fast-clock-lands-again-after-erasure` and `TestAfterAnErasureARepeatIsRefusedAndNewRecordsLand`.

**What it costs.** A producer that was idle from the drop to the erasure, and whose timestamps are outside that margin, must be replaced.
