# A padded producer's last number was 0

**Who found it.** The independent test of files. Write 7 of `"leeds   "` had landed.

**The cause.** A header loses its outer spaces, and a path keeps them.

**The fix.** The node trims the name in the path too.

**The test** is `last-sequence-is-0-for-a-producer-that-ends-in-a-space`.

**What it costs.** Nothing.
