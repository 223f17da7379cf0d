# Staged files went before their 42 epochs had passed

**Who found it.** CI. `test_engines_paused_past_their_pins` got 504 in place of 409 on a crowded machine.

**The cause.** A view lapses after 31 epochs, and an engine's staged files are promised 42. But those were swept at 42 times `--epoch-length` by the clock, and an epoch lasts longer than that setting: a node must first see it, and then tick.
Once epochs take over 1.35 times their length, or after an outage, the files went before the view had lapsed. The marks of a commit's tries go with them, so the node could only say "unknown". An append that should have landed was refused.

A first guess was that the test waits one epoch too near the limit of 32, from which the dedup index may have forgotten a commit. That limit counts only once the marks are gone.

**The fix.** Garbage collection notes when it saw each of the last 42 epochs, and spares whatever was staged since the oldest. A node that has just started goes by the clock, as before, so restarts put no erasure off.

**The test** is `TestStagedFilesGetTheirEpochsHoweverLongThoseTake`. Without the fix its file is gone after 30 epochs. The test that failed is unchanged.
