# An equal write passed for a hedged copy

**Who found it.** A review of the manual against the promises. [An earlier fix](r4-30-equal-writes-hid-a-loss.md) had left it.

**How it showed.** One node uploads the same rows twice at one position, and the second write is lost. A restore that counts rows named no loss.

**The cause.** The count knew a copy only by its bytes.

**The fix.** From format 5 a pack's index names its writes. One whose name no restored table has is no copy.

**The test** is `TestAPacksIndexTellsAnEqualWriteFromACopy`. **The cost** is a hash of each recent name, in a restore that counts.

**What is left.** A write that is in no index, as at format 4, leaves the very same objects as a copy. To count all copies would refuse every restore after a hedged upload.
