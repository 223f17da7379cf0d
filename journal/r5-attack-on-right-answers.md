# The fixes for wrong answers were tried as a user could break them

Someone who wrote none of these fixes played about 60 further requests and statements against them, on real processes.

| fix | what was tried | result |
| --- | --- | --- |
| former tables | `after=` on rows, rejects, history and followers, after a swap with a staging table; repeated deletes of rows and rejects after a rename, a drop, and 40 successors | held |
| commas | names with commas in both spellings, in filters and in the command line | held |
| whole versions | limits, filters, `from_row` and three more formats after erasure | held |
| isolation | a kept table in Spark and PyIceberg, after 330 snapshots, a delete, an alteration, and an update that made a row match | refused each time |
| histories | twelve kinds of request under way in the forgotten moment; four more restarts before the late stamps; two restores in a row | no row was lost, and nothing was acknowledged. **But a revocation's 504 said that the token was revoked, and it lived on** |
| `--failed-at` | a word, a time without a zone, and the future | refused |
| streams | a start from a time through `/iceberg/rw` | **gave 300 rows for 100**; [fixed](r5-engines-right-or-refused.md) |
| tokens | the thief revokes the stolen token, and gives its name to a decoy | **`made=revoke` left the thief's admin token.** A token that descends from its own name now stands for all of that name |
| tokens | a chain of 33 ended tokens, found by reading | **pushed the stolen one out of the list.** The newest ended maker now goes, and not the oldest |
| Python | giving a read's metadata back as `generation`, as its docstring says | **always 409,** since that is bytes; fixed |

A token that was itself 32 deep when it was stolen can still drop out of its descendants' lists once it has ended. They stay in the list of tokens.
