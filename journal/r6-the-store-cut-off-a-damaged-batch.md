# The bundled store cut off its last batch for one flipped bit

**Found by** the independent test of the listed bugs.

**How it showed.** The store rested for 2 s, was killed, and one bit of an object flipped. It started without that object and the sound ones behind it.

**The cause.** Only a later batch showed that a bad block was no torn write, and an idle log got none.

**The fix.** The log gets an end mark once it has rested for 100 ms. A block that is one bit off its CRC is damage even without that, since a crash loses whole sectors. What is still cut off stays in `orphans/` for a day.

**The cost** is one fsync after each burst of writes. A mark before each acknowledgment would close the last 100 ms too, but double the wait of every PUT. Keeping the cut bytes for good would defeat erasure.

**The tests.** `TestAFlippedBitInTheLastBatchsBlocksSpoilsOnlyThatObject`, `TestNoDamageIsTakenForATornEndOnceTheLogHasRested`, `TestATornEndIsKeptForAWhile`, and the case `the-store-cuts-off-a-damaged-last-batch`.
