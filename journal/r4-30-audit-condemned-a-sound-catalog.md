# The audit condemned a sound catalog member

**How it showed.** On an overloaded machine, in a test with no fault of disks, the only catalog member stopped with "a record of revision 159 is missing", and refused to start again.

**The cause.** etcd ends a compaction with one write, which deletes the old records and notes that it has finished. Readers see the note a moment before the deletes.
An audit in that moment kept the sums of the deleted records as those of a compacted database. The next audit missed the records, and so did the next start, since the sums were in their file by then.

**The fix.** The auditor begins each read under etcd's lock for writes, so it sees a write whole or not at all (`beginRead` in `local/etcd/audit.go`).

**The test.** `TestAnAuditBesideACompactionCondemnsNoSoundDatabase` failed in each of five runs without the fix, within a fraction of a second.

**The cost.** The auditor holds that lock about twenty times a second, for as long as it takes to begin a read. No format has changed.

**The attack.** An engineer who did not write the fix ran audits beside compactions, defragmentations, snapshots and a close, and `beginRead` never deadlocked: it takes the locks in etcd's own order.
That did show an older fault. Once etcd had stopped by itself, as a removed member's does, the auditor's second read of the closed database never ended, and so the member never closed. The auditor now stops with etcd (`TestAMemberClosesAfterEtcdHasStoppedByItself`).
