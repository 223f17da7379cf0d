# CI accepted whatever the mixed histories found

**The gap.** All four were expected failures, mostly for one known conflict. So one that lost data would have passed CI.

**The change.** They are off the list. `KNOWN` in `test/cases/parts/_mixed_run.py` names the findings that they may still meet, each with its case, and excuses one only while that case is listed.
Those are an engine's delete that conflicts with an update, a bare keyed write that lands again after a drop, and kafka-python's waits beside a paused node. [Check 6](r4-35-checks.md) narrowed them to that, after the evidence below was taken. Anything else fails.
The test of the judge demands that none of its 22 forgeries passes for a known issue. No run met the write after a drop, so that excuse is untried.

**The evidence.** The records of [check 4](r4-35-checks.md) were judged again by this rule, at load averages up to 238.

| runs of the four cases | held outright | would pass |
| --- | --- | --- |
| seed 1, which CI plays, before [the fix for retention](r4-34-retention-waited-for-a-long-life.md) | 3 of 4 | 3 of 4. The other met that bug. |
| seed 1, with that fix | 8 of 11 | 11 of 11, and both runs that were then played with this rule |
| new seeds | 9 of 19 | 18 of 19. Seed 44006 met a conflict that needs a large update, and only even seeds have a bulk writer. |

A sixteenth run of seed 1 could not be played, because its Java client was being reinstalled. That fails CI with or without this change.

**The risk.** Thirteen passes do not show that CI will never fail by chance: they still allow one run in five, and CI plays four.
The nearest miss was a record of Java's producer that waited 13.7 s of the 15 allowed, with seed 1 and classic turns, at a load average of 158.
