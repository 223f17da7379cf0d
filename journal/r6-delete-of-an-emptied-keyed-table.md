# PyIceberg's delete conflicted on an emptied keyed table

**Found by** the second independent test of engines.

**How it showed.** Removals had taken a keyed table's last key. With no writer, each delete was told that rows had arrived.

**The cause.** A delete that has found no file is refused if the table has rows. The head's count has the dead ones too, until they are settled.

**The fix.** For a keyed table, the rows that a load shows count. The commit's answer needs that load anyway.

**The test.** The case `pyiceberg-delete-conflicts-on-a-keyed-table-emptied-by-removals`.
