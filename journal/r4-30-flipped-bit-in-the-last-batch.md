# A flipped bit in the log's last batch dropped acknowledged objects

**How it showed.** The bundled store was killed, and one bit of a header in its last batch flipped. It started without that record and all after it, although docs/store.md says that such a bit is corrected.

**The cause.** Recovery took any bad record of the last batch for a torn write before it tried to mend it.

**The fix.** It mends first. If the batch was torn after all, it at worst keeps a whole record that had not been acknowledged. It costs nothing.
Other damage to the last batch before a crash still cannot be told from a torn write.

**The test.** `TestAFlippedBitInTheLastBatchIsNotTakenForATornTail`.
