# A restore gave up rows that a sorted copy had

**Found by** the independent test of the listed bugs.

**How it showed.** The store lost a data file. Engines still read all 60,000 rows from its sorted copy, and the restore kept none.

**The cause.** Nothing could read rows from a sorted copy.

**The fix.** `rows.Unsort` orders them by their ids again, in as many passes as the memory needs. A restore uses that for the sorted copy of a file or of its live copy, once it has checked the copy. It costs other work nothing.

**The tests.** `TestASortedCopyGivesItsDataFileBack`, `TestARestoreTakesALostFilesRowsFromItsSortedCopy`, and the case `restore-gives-up-rows-that-a-sorted-copy-has`.

**A bug in the first form of this fix** was found by the independent test of the recovery fixes. It left out the Kafka columns, so a sorted copy with Kafka's records stopped the whole restore. `a-sorted-copy-with-kafka-records-stops-every-restore` shows it.
