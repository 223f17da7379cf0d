# A published table's copies took the room that erasure needs

**Who found it.** A test of full disks. After eight added columns, another table's delete was never erased.

**The cause.** All that the publisher stored might use the reserve, also its copies of files in today's columns, which stay for `keep`. Renewals of larger tables had the same fault.

**The fix.** Neither may use the reserve, and a renewal is not begun without room for it.

**Tested by** `a-full-disk-loses-its-reserve-to-a-published-tables-copies` and `TestAFullStoreTakesNoRenewal`.

**What it costs.** On a full store, a table that has gained a column is not published until there is room. [Its erasure does not wait for that.](r6-failing-publishing-kept-values.md)
