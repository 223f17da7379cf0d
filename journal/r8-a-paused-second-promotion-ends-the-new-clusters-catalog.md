# A paused second promotion ended the new cluster's catalog

**Found by** a study of the recovery code. A second promotion into another empty catalog was paused while nodes ran and stopped. It exited with 0, and its catalog lacked their writes.

**The cause.** Only the promotion's first step looked for nodes. The restore that follows took their markers for the state that it was to go on from, and trusted the cut to have all records.

**The fix.** The restore itself refuses a cut at each listing of the markers that shows a node's (`Cut.CheckUnused`). If it pauses after the last but one, its marker ends the nodes' catalog, it fails, and a plain restore has all their writes.

**The test** is `a-paused-second-promotion-ends-the-new-clusters-catalog`. The fix costs no request.
