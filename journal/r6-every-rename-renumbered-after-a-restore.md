# After a restore with a loss, every rename renumbered its table

**Found by** the independent test of the operator's tools. Any restore by an earlier release counted as one with a loss.

**The cause.** A free name must start above the offsets that the restore may have hidden. That bound was taken from the present epoch, so no table ever stayed above it.

**The fix.** It is taken from the epoch of that restore, or of the forgotten notes. A table from before the restore is still renumbered once.

**The test** is `an-earlier-releases-restore-makes-every-rename-renumber`. The fix costs nothing.
