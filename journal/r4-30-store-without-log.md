# The bundled store deleted its large objects when its log was missing

**How it showed.** Started once without `log/`, as while a copy is under way, it deleted every object over 1 MiB.

**The cause.** It took each large file without a record for an upload that a crash had cut short.

**The fix and its cost.** It refuses to start with large files and no log. A file that the log has never named is set aside for a day, and comes back with its record, which covers
a log that is old or partly copied. What a crash leaves takes space, and escapes erasure, for that day.

**The tests.** `TestLargeObjectsOutliveAStartWithTheirLogMissingOrOld`, `TestLargeFilesThatNoRecordNamesGoAfterADayAndDeletedOnesAtOnce`, and the case `store-started-without-its-log-deletes-large-objects`.

**The attack.** The store was killed and copied under load many times. It always started again, and no acknowledged write was lost.
