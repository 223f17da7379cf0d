# A keyed table's changes got 410 for rows that came after them

**Who found it.** An independent check of the clients' record.

**The cause.** A read with `after` and `version` looked for erased rows up to the table's head.

**The fix.** It looks only up to its version.

**The test** is `a-stretch-of-changes-gets-410-for-later-rows`. **The cost** is one more read of the history, if any row has been erased.
