# A restore did not say that consumers lose the rows without history

**Found by** the independent test of the operator's tools.

**How it showed.** A table lost a segment of its history. A read still gave 20 rows, but a consumer from the earliest offset got 10, and the restore had said nothing of that.

**The cause.** Only the history says which partition and offset a row has.

**The fix.** The restore names this cost, and says how to get the rows. They are still not served to consumers, and that was not tried.

**The tests.** The case `consumers-skip-rows-that-a-restore-has-kept`.
