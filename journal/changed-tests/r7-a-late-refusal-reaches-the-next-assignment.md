# A late refusal reaches the next assignment

`holds-combined-history` once found an offset out of range with nothing expired. Its seeker had asked a paused node for offset 294 of a partition, had no answer within its 1.5 s, and gave the partition up. That offset expired meanwhile. Ten seconds later it assigned itself the same partition at 12,441, and at once got "offset out of range".

librdkafka keeps such an error in the partition's queue, and does not drop it when the assignment changes. With one node that was paused during a fetch beyond the end, the next assignment got the error, with the earlier offset, in four tries of four. The record lacked the error's offset, so for the failed run this is the likely cause and not a proven one.

The seeker now notes the offset that the error names. If that is below the stretch's own, the judge demands that rows from that offset on had expired. Every other refusal is judged as before.

A second reader found it as strict: a wrong refusal of the stretch's own offset names that offset, and is judged as before. So is now an error that names none, on which the judge would have crashed.
