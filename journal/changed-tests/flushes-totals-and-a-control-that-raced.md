# Tests that changed with the fixes for flushes, totals and stranded producers

| test | the change | why |
| --- | --- | --- |
| `TestEveryFlushThatWaitedForAFailedWriteFailsAndSoDoesClose` | The goroutine that made the failed write must now get the failure once, before its later write is flushed. | It demanded the success that `a-go-flush-misses-a-failure-that-another-has-reported` calls a bug. |
| `TestTextAsPeopleSaveIt` | With `--skip-totals`, `Total Logistics,,7` now stops the load if its gap is in a column of text. A new line has it land if the gap is among numbers. | It has the shape of the total in `load-keeps-a-wrong-total-that-it-was-told-to-skip`. |
| `kafka-producer-stranded-when-its-three-nodes-die` | The control gets 15 s for its acknowledgment. The limit for the producer under test is the same. | It had those 15 s only because the other producer was stuck. |
| `holds-combined-history` | An `OFFSET_OUT_OF_RANGE` is now a finding unless a record of that partition, from that offset on, has expired. | It only counted those, as a known bug. |

Checked: a second reader found them as strict. Another read the last row, and found it stricter: it adds a check, and removes only a remark.
