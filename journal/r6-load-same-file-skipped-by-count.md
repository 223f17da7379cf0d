# `--same-file` passed over rows by their count alone

**Who found it.** The independent test of files. An export that grew at its top lost its new rows, and doubled old ones.

**The cause.** The note had only a count.

**The fix.** It also has the places and hashes of the first and last 8 rows. Before anything is sent, the changed file is read for them. A row that is gone counts as corrected. One that has moved, a shorter file, or another last row before new ones stops the load. An older note is trusted only if the file begins with the bytes of its digest. One hash of all rows would refuse every correction, which the flag is for.

**The tests.** `load-same-file-doubles-and-drops-rows-of-a-file-that-grew-at-the-top` and `testLoadOfAPathWithOtherContents`.

**What it costs, and what is left.** A changed file is read once more, or twice. A row in the middle that was replaced by another still passes for a correction.
