# A move without its delete took the value of its new key's former row

**Found by** the independent test of streams, with made-up events from which the deletes were filtered out. [The fix for a move during a second snapshot](r6-snapshots-mislead-truncates-and-moves.md) had caused it.

**The cause.** A move without an old row took the snapshot's row of its new key. But there is also no old row once the wait for the delete has been given up.

**The fix.** It takes that row only if the delete has come and found none. Otherwise it is a reject again.

**The test** is `debezium-move-without-its-delete-takes-the-new-keys-former-value`. It costs no further read.
