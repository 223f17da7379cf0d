# Slow nodes undid changes in an outside catalog

**Found by** the independent test of engines.

**How it showed.** After a swap of names, one table's round dropped the other's entry. A paused node registered a table's old name again.

**The cause.** A node looked first and changed the entry later. The REST protocol has no condition for a drop or a registration.

**The fix.** After each request, the node reads from Turntable's own catalog what that name should have, and mends the entry.

**What is left.** The entry is wrong until then. If the node dies just after its late request, an old name stays.

**The tests.** The cases `outside-catalog-loses-a-table-after-a-swap-of-names` and `paused-node-brings-an-old-name-back-in-an-outside-catalog`.
