# A restore took a slow store for a copy

**Who found it.** An independent test of the fixes to recovery. It came with [the dates in markers](r6-a-synced-copy-passed-for-the-latest-store.md).

**The cause.** A marker is dated before it is sent, and one that arrived over 3 s later counted as copied.

**The fix.** A node that has found the store slow also writes into the marker how much more time it gives a request. The restore allows that too.

**The tests** are `restore-takes-a-slow-store-for-a-copy` and `TestASlowUploadIsNoCopy`.

**What it costs, and what is left.** A bucket that is copied within that time, which is at most 61 s, counts from the copying. If the store turns slow with the very last marker, the restore still asks for `--failed-at`.
