# A lost live copy stopped a keyed table

**Found by** the independent test of keyed tables.

**How it showed.** Reads and deletes got 503, although the data file itself was sound.

**The cause.** A keyed table's reads prefer the live copy, and had no way back.

**The fix.** A read that meets damage goes on in the files themselves. Maintenance is not told, so the copy is made again only by a later compaction or a restore.

**The tests.** The case `lost-live-copy-stops-a-keyed-table`.
