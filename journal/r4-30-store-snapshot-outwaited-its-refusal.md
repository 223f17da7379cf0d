# A snapshot of the store was accepted once its last epoch had closed

**How it showed.** The store restarted on a snapshot of a moment ago, and was refused. After 60 to 90 s it took writes and markers, and the right disk was then refused for good.
Either disk lacked acknowledged writes. The mixed history with rollbacks found it.

**The cause.** [The check](r4-30-store-snapshot-of-the-last-moment.md) looks for the last pack, and gave up once that pack's epoch had closed, since garbage collection might have deleted it.
But epochs go on while a store is refused.

**The fix.** The check holds for as long as no marker has followed the last swap. In return, garbage collection deletes nothing that the check may look for until one has (`rollback.AwaitDeletable`).

**The cost.** One read of the catalog for each batch of deletes. At first no garbage was collected while markers couldn't be recorded for epochs on end, [which kept a full store full](r4-30-full-store-kept-its-garbage.md).
A right store that has lost both the last pack and its stamp stays refused until `restore --overwrite`.

**The tests.** `TestASnapshotStaysOldAndItsEvidenceStaysUntilAMarkerHasFollowed`, and the case `store-snapshot-is-accepted-once-its-epoch-closes`.
