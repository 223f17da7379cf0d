# A confined reader of a keyed table heard of no removal

**Found by** the test of each new mechanism against each older operation. A token with `--where` got 200 and no change for a removal, a delete or a move to another depot. With its column in the key, it still got none for a truncate.

**Cause.** The token's filter was added like a user's, and no filter matches a removal's missing values. Only writes checked that the column is in the key.

**Fix.** `after` and `follow` get 403 unless the column is in the key. At a truncate such a reader gets 410, as at a delete without tombstones. A confined follower shares no feed with one that has chosen the same filter.

To let the truncate pass the filter was the other option. A truncate is stored with made-up values, so files' bounds, indexes and the row cache would all have had to let it through, and a slip there shows a token others' rows.
The manual tells a reader of a truncate to read the table anew in any case.

**Tests.** `a-confined-reader-of-a-keyed-table-hears-of-no-removal`, `a-confined-reader-hears-of-no-truncate`, `a-confined-follower-keeps-rows-that-have-gone`.

**Cost.** A program that followed a keyed table with such a token, and did not keep a copy, needs a token without `--where`.
