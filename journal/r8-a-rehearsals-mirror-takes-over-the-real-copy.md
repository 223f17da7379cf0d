# A rehearsal's mirror took the real copy over

**Found by** the test of the operator's tools. A restore was rehearsed on a copy of the store, and its mirror was started with the usual `--to`. The promoted cluster had the rehearsal's row, and lacked an acknowledged one.

**The cause.** Such a rehearsal differs from a restore of the first region only in its store's address, which the copy did not know.

**The fix.** The head names that address. At another address a mirror goes on only if there has been no restore, and the catalog's lineage has the last cut. A standby no longer takes a head from another address and another life for its own progress.
To refuse every other address would be simpler, but then a new endpoint for the same bucket would cost a whole new copy.

**The test** is `a-rehearsals-mirror-takes-over-the-real-copy`.

**The cost.** A real restore at another address needs a new copy. A copy of an earlier release is protected from this release's first head on.

**What is left.** Copies of both the store and the catalog that were made after the last cut pass for the first region. The real mirror then stops with an error.
