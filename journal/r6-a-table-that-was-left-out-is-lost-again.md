# Later restores name a table again that was left out before

**Found by** the independent test of [the fix for tables made during a backup](r6-a-table-made-during-a-backup-lost-its-names.md), which brought it in. A restore that lost nothing was refused for a table that an earlier one had left out. It was shown only with epochs of 200 ms.

**The cause.** `hasArchiveSince` takes a restore's epoch to be above that of every object. It comes from markers and packs, and was 114 beside a checkpoint of 118. By reading, epochs of 30 s would need 90 s without a marker.

**It is open.** No fix was tried, and we did not look for other code with that assumption. We kept the first fix, since its bug hid the loss of a table.

**The test** is `a-table-that-was-left-out-is-lost-again-by-each-restore`, which is expected to fail. It depends on timing, so CI leaves it out.
