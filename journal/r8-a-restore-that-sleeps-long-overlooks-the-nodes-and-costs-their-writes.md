# A restore that slept long overlooked the nodes

**Found by** the test of the operator's tools. A restore into an empty catalog was paused for four minutes while nodes went on with the old one. It exited with 0, and the next restore passed over their whole version log.

**The cause.** Its last look counted only markers from before its own epoch. The nodes had passed that, and had collected the earlier ones.

**The fix.** No node can have joined the unfinished catalog, so any node's marker above those that the restore began with counts. A restore that overwrites an up-to-date catalog now looks too, without the wait.

**The test** is `a-restore-that-sleeps-long-overlooks-the-nodes-and-costs-their-writes`, which takes four minutes. The cost is three listings in a restore that made none there.
