# A young cluster never trusted its catalog again

**Who found it.** CI, before the bug was released. `TestWholeCatalogStalledForThirtySeconds` failed, as did five cases that restart the catalog, such as `a-power-cut-at-a-promotion-stops-the-catalog`.

**How it showed.** The catalog went away in a cluster's first seconds, and came back. Nodes then refused writes for good, since it had "yet to be compared with the store".

**The cause.** The new check for an unfinished restore is part of that comparison. While no marker was recorded, it read the view with an ordinary call, and those are barred until the comparison has ended.
We first suspected the new turn for planning a replay. A dump of the node's goroutines showed the call.

**The fix.** `catalog.State` already reads the view past the bar, and now says whether a restore wrote it. The check makes no call of its own, and so also sees the marker and the view at one revision.

**The tests** are those that found it.
