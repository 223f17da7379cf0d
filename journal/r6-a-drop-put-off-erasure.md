# A drop put off the erasure of a deleted key

**Who found it.** The independent test of keyed tables. A key was written twice and deleted, and its table dropped and brought back. After the deadline, 8 of 12 such tables still served the key's first row.

**The cause.** A replaced row's time starts when it is settled, and a dropped table was never settled, since the search went by its name.

**The fix.** The owner settles a dropped table by its id.

**The tests** are `a-drop-puts-off-the-erasure-of-a-deleted-key` and `TestADroppedTableIsSettled`.

**What it costs.** A dropped table may get one more version and checkpoint.
