# A copied bucket passed for the latest if its markers held no time

**Who found it.** It was left by [an earlier fix](r6-a-synced-copy-passed-for-the-latest-store.md).

**The fix.** Markers' names have counts and epochs. If the last marker is empty, and the store took it within 5 s of one that is 20 counts and two epochs older, the store is a copy of unknown age. A restore then needs `--accept-loss`.

**The test** is `restore-takes-a-copy-without-dates-for-the-latest-store`.

**What is left.** A cluster that has run for under a minute since its start or its last restore, or a copying so slow that 20 empty objects take over 5 s. Nothing in such a bucket differs from an original.
