# A restore forgot where an erased table ended

**Who found it.** The independent test of the operator's tools. After a restore without a backup and without a loss, the next table of an erased table's name began at offset 356,484,000,000.

**The cause.** Only the catalog kept an erased table's last offset.

**The fix.** The settings log carries those keys, and an erasure flushes it as its last step. The keys exist only from format 6 on.

**The tests** are `TestAnErasedTablesEndOutlivesTheCatalog` and `a-restore-forgets-where-an-erased-table-ended`.

**What it costs.** An erasure stores a part of the settings log, and waits up to 2 s for that in the background. If the catalog is lost during an erasure, before that part is stored, the name's offsets still jump by billions.
