# A dead node's late marker stopped a restore

**Who found it.** `mixed-history-short-replays`, once in CI. All nodes were killed or paused, and the restore said that nodes were using the store.

**The cause,** by reading, since the log does not show which object came. That history holds uploads back for up to 8 s, and the restore took any marker that appeared during its watch for a running node's.

**The fix.** After a new marker the restore watches again, and refuses only at the third in a row. It then goes by the markers as they are after the watch.

**The test** is `TestADeadNodesLateMarkerDoesNotStopARestore`.

**The cost.** Beside running nodes, the refusal takes up to 12 s instead of 4.
