# A keyed table's start fell when its expired rows were erased

**Found by** the test of the core under faults. A partition's start fell from 190 to 0, and a fetch at 0 passed over expired records with no error.

**Cause.** A replaced row held the stored start down. Once it was erased, readers worked out a higher one from the expired rows behind it. When those were erased too, nothing told their partitions, and the search passed over them.

**Fix.** Such a row now counts as every partition's, as it already did for the ends. To store the starts when a round begins would be exact, but checkpoints would have to read rows for it.

**Test.** `a-keyed-tables-start-falls-when-its-expired-rows-are-erased`.

**Cost.** A consumer may be out of range for another partition's row. That row has been erased by then, so the consumer is days behind, and must build its copy anew in any case.
