# A write that the store had turned down was called unknown

**Who found it.** `TestDamagedBytesAreNeitherServedNorCached` got 504 where it wants 503. It failed in 1 of 10 runs at `22ea3aea`, and in 5 of 10 with the later fixes.

**The cause.** An origin gave a write up as soon as its own upload had failed. The first uploader was sometimes still trying, and only its answer tells that no pack has the write.

**The fix.** The origin waits for that answer, until 3 s after it asked. That test then passed 40 times of 40, unchanged. `TestAFailedWriteWaitsToHearThatItRodeInNoLane` shows the rule.

**What it costs.** If the store fails and the first uploader is silent, a write gets its 504 up to 3 s later.
