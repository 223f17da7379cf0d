# An expiry moved a start past a row that it left

**Found by** the record of all kinds of client. A late row made an expiry leave its key. The table showed the old row at offset 0, but the partition started at 1, so a new consumer ended with the late row.

**Cause.** The starts were worked out once, before the expiry had caught up with the table.

**Fix.** They are worked out [with the tombstones](r8-one-path-for-removals.md), whenever the rows have changed. That adds a look at the history to the time for which writers may wait, [unless that look is slow](r8-an-expiry-of-many-keys-holds-writers-and-never-ends.md).

**Test.** `an-expiry-moves-a-start-past-a-row-that-it-leaves`.
