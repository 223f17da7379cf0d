# The values under a NumPy mask landed

**Who found it.** The second independent test of the clients and connectors. A missing reading in a pandas cell was stored as its filler, -9999.

**The cause.** Arrow ignores the mask of an array within a column of objects.

**The fix.** The client raises `ValueError`, as it does for dicts.

**The test** is `python-frame-stores-the-values-under-a-mask`.

**What it costs.** One more call for each list in such a column.
