# A catalog member that has forgotten

The gap below, and the replacement of every member in doubt, have since been [ended](r4-30-catalog-member-rolled-back-in-place.md).

**Problem.** The leader and member M commit a write that member F lacks. The leader dies, and M returns with an old or
empty disk. M and F are a quorum, and the write is gone. Raft assumes that disks never forget.
`TestTrustingAnOldDiskLosesWritesAndIsNoticed` turns our guard off and shows it happening on real processes.

M and F cannot tell this from the harmless case in which M only crashed. So some harmless cases must wait too.

| option | safe against an old disk | cost |
| --- | --- | --- |
| Plain etcd | no | |
| Count restarts, and have peers remember the count | only if the copy is from an earlier run | |
| After every restart, wait for a majority of the *others* (as Viewstamped Replication does) | yes | With one of three members dead, any crash of a second needs an operator. |
| **The same, but only when the disk is in doubt** | yes, but for the gap below | With one dead, a *reboot* of a second needs an operator. |

A disk is beyond doubt if the machine has not rebooted and the directory has the same device, inode and change time as when
the member last caught up. Copying, renaming or refilling the directory changes those, and rolling back a machine needs a
reboot. **The gap:** a rollback that keeps all of them, such as a file-system snapshot or rewriting files deep inside the
directory. Then it is plain raft, with [the check against the store](2-older-catalog-and-restore.md) as a second net.

A member in doubt never votes under its old identity while a quorum exists. The others remove it and add it as a learner. We
chose that over "catch up, then vote" because it also disposes of forgotten votes, and of the leader's memory of what M had
confirmed. It costs a copy of the database after each reboot.

With no quorum, all members tell each other where their logs end. The best log starts first, and others join it only up to a
bare quorum, so no one is elected without its vote. The rest are then replaced. A test runs that rule on every combination of
logs and doubts for three and five members. We rejected etcd's `--force-new-cluster` on the best log: it drops entries beyond
the stored commit index, which is not synced, so it could lose acknowledged writes.

**What went wrong.** We reasoned that rewriting addresses in each member's database was enough to move a catalog. A member
replaced afterwards replayed the old addresses from the log and never got promoted. Members now also commit their new address.

A cold start of three takes about 5 s longer for the third member, since etcd wants links to be that old before it adds one.
The catalog serves meanwhile, though `up` waits for it.
