# A damaged note makes `load` double its rows

**Found by** the test of the core under faults. One flipped bit in one answer of a store without checksums turned a file's 120 rows into 190.

**The cause.** A node believed any note that was still JSON, and `load --same-file` takes the name of its writes from a note.

**The fix.** A note ends with a CRC-32C, and is fetched up to three times before it is called damaged. The checksum is spelt in spaces and tabs, so a node of 57518ada reads the same JSON and no format is needed.
An older note has none, and is believed once two answers agree. That does not find damage at rest in such a note.

**Cost.** 33 bytes a note, and a second GET for an older one.

**The tests** are `a-damaged-note-makes-load-double-its-rows` and `TestNoFlippedBitChangesANote`.
