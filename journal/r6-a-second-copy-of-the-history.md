# A second copy of the history (tried, and taken out)

**The problem.** A review of the manual found that the history has one copy, and that producers' numbers have only one once it is trimmed.

**What was built.** A wrapper around a node's store kept a twin of each manifest, segment and run, read it if the original was missing, and deleted both together.

| fault, in one run | outcome |
| --- | --- |
| a lost manifest | The table was read from the twin. |
| a manifest with wrong bytes | Reads failed as before. The checksums are checked above the store, so each reader would have to ask for the twin. |
| a lost manifest, and then a delete | **The deleted value was still in the twin at two and a half times the deadline.** Garbage collection never lists a lost object, and so never deleted its twin. |

**Why it was taken out.** Twins would have to be a kind of their own for garbage collection, erasure, `verify`, `restore` and a full store's reserve, and each checkpoint would store its manifest twice.
The rows have one copy too. A lost history is never silent: the writes that need it fail, and a restore names what it gives up.
