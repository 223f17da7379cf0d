# One node's flags shortened a promise for the whole cluster

**How it showed.** One node with a short `--epoch-length` made the cluster forget a key after 22 s. One with a short `--erase-within` erased a dropped table that the others would have kept for five days.

**The cause.** Each node went by its own flags, nothing compared them, and any node may advance the epoch or erase a table for all.

**The fix.** The first node stores the two values in the catalog, and a node with others exits. `--change-settings` replaces them if no member answers for 3 s.
A node that slept through that can neither join nor advance the epoch, and exits within 2 s.

Changing either value now takes a stop of all nodes, and each node reads the catalog once more every 2 s. Older nodes ignore the new key, so they are not held to it.

**The tests.** The cases `one-node-with-short-epochs-forgets-keys` and `one-node-with-a-short-deadline-erases-a-dropped-table`, and `TestSettingsChangeOnlyOnRequestAndWhileNoOtherNodeRuns`.

**The attack.** `--change-settings` was rightly refused just after a kill, and beside a paused node. But a member that left late in the 3 s took the others' heartbeat records with it, so the change would be taken and every healthy node exit.
`restore` has the same check. A new view now counts as a sign of life (`TestNodesAreSeenToRunThoughAnotherLeavesMeanwhile`).
