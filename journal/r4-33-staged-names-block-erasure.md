# Long names of staged files kept another table's deleted values in the store

**How it showed.** After one token had staged 900 files with names full of quotes, every sweep got `400 MalformedXML`, and another table's
staged file was still there at twice the deadline for erasure.

**The cause.** A request deleted 1,000 keys however long they were. Escaped, they passed the 4 MiB that the bundled store reads.

**The fix.** A request also ends at 256 KiB of keys. Our own keys never reach that, so it costs nothing.

**The tests.** `TestLongKeysHoldUpNoDelete`, and the case `staged-names-block-erasure`.

**The attack.** By reading, a key that XML cannot carry is listed in URL encoding and deleted alone, so it holds up nothing.
