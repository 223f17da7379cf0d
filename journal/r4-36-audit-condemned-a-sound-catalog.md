
**The attack.** An engineer who did not write the fix ran audits beside compactions, defragmentations, snapshots and a close, and `beginRead` never deadlocked: it takes the locks in etcd's own order.
That did show an older fault. Once etcd had stopped by itself, as a removed member's does, the auditor's second read of the closed database never ended, and so the member never closed. The auditor now stops with etcd (`TestAMemberClosesAfterEtcdHasStoppedByItself`).
