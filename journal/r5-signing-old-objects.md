# Objects without checksums are written again

**The problem.** Nothing records what a segment, a list of removed rows or a lookup index of `08d015a` holds, nor a manifest of `52f489f5`. [Another of the same size passed for it](r4-30-misplaced-objects.md), for as long as the table kept it, which for a final segment is for ever.

| option | verdict |
| --- | --- |
| Note each object's checksum in the manifest | It saves the PUT, but needs a new field, and a second way to check each kind of object. Not built. |
| Have `finish-upgrade` rewrite them | A restore of an old backup never runs it, and it would need its own resuming. Not built. |
| **Treat them as repairs** | Chosen. Garbage collection reads every manifest anyway, and asks for them. It needs no new stored form. |

It costs one copy of each such object, and one checkpoint for each table. Data files are not copied.

**What can't be done.** An object that was replaced before this pass is copied as it is. The release that wrote it kept nothing to compare it with.

**Tested** on a cluster of `08d015a` for segments, lists and manifests. No test has an unsigned lookup index.
