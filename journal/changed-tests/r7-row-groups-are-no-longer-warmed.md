# Row groups are no longer brought into the row cache

The index in memory has replaced the code that cut a row group into pieces for the row cache. A group that lookups want again is now cached as it is stored. Two tests in `internal/read/scan` knew the old way.

- `TestARowGroupThatIsOftenWantedIsCachedWithinTheBound` still needs every wanted group to be served without a request, and the caches to stay within their bound. Its check that they are used at all went from a third of the bound to a quarter, since stored bytes get five sixteenths of it.
- `TestACachedRowGroupKeepsValuesOfEveryKind` tested that the pieces were encoded rightly. It is now `TestCachedRowsKeepValuesOfEveryKind`: the same values come into the cache from the tail, and must be served without a request once they are in a file.

A second reading found both as strict as before. Stored bytes can no longer fill a third of the bound, and the code that made pieces from row groups is gone.
