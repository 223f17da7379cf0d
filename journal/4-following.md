# Telling a follower how far it has got

A follower must be able to resume by version, but a row does not say that it is its version's last, and a filter
may leave thousands of versions without any row.

| option | trouble |
| --- | --- |
| A version field in every row | The client never knows that its newest version is complete, and a narrow filter leaves it far behind. |
| HTTP trailers | They come only at a clean end, which is the one case that needs no resuming. |
| Server-sent events | A second format for rows, and no use to `jq`. |
| Mark lines, always | Every reader must know to skip them. |
| **Mark lines on request** (`marks=true`) | One more parameter. |

A mark's one field is a reserved column name, so no row can pass for one.

We first thought that a client would have to hold rows back until their mark, which for the first mark is the whole
table. It needn't: rows come in the same order on every node, before and after merging, so it resumes from the last mark
and skips as many as it has had since. Plain reads resume the same way, with `version=`.

Two details would have lost rows. A `limit` can cut a version short, so no mark follows the last row. And a
draining node aborts its followers, as a clean end would tell them that there is no more.

The test kills each node in turn under a follower, which must end up with exactly the table's bytes.
