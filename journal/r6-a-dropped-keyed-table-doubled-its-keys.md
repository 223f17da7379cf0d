# A dropped keyed table doubled its keys in a restore

**Found by** the independent test of the operator's tools.

**How it showed.** A list of removed rows was given up while its table was dropped. After the undrop, each replaced key had two rows for good.

**The cause.** Only a restore's new generation has a table settled anew, and a dropped table got none.

**The fix.** A dropped table with a loss is undropped and dropped again, in two versions, and keeps its deadline for erasure.

**The tests.** The case `a-dropped-keyed-table-doubles-its-keys-in-a-restore`.
