# Readers need not wait for a checkpoint

**Problem.** A checkpoint changes its table's root, and a reader may not see a root until the store has its stamp. Then it must fetch the new manifest. The hot table has a checkpoint about every second, so those waits were its lookups' p99.
Writers were spared them already, because a busy table's checkpoint goes through the lane and is foreseen.

## Options

| option | against it |
| --- | --- |
| Show the new root without its stamp. | A restore need not keep that checkpoint. The reader would have used a manifest, and seen an erasure, of which the store has no evidence. |
| Show the version before the checkpoint. | Later writes are acknowledged meanwhile, and a read must see them. |
| The owner sends its manifest to all nodes. | That saves only the shorter wait. |
| **Keep the root before it, and go on with its tail.** | The tail is longer for a moment, and not every caller can use such a snapshot. |

A reader of the earlier root sees version numbers and rows, and nothing of the checkpoint but its number. If every version since is foreseen and their anchor is stamped, a replay or a restore makes just those again. Followers and writers rely on the same.

A prototype served the earlier root to every reader for 250 ms. Reading its callers changed three things:

- **Only reads of the newest version get it.** Kafka's logs read the manifest again when they see a checkpoint's record, and would have found the old one. A read of a given version must learn of an erasure.
- **Only a read's first look gets it.** One that misses a file looks again, and takes the same root to mean that the file is lost.
- **It lasts until the stamp and the manifest are there,** and at most a second, for which the owner keeps its copies.

Any other kind of version, or one that is not foreseen, ends it. So readers of a quiet table, or of one with a delete just then, still wait. So does a node that was not reading the table before.

## Measured

Three nodes on 16 quiet cores had S3's latency, 20,000 writes and 1,000 lookups a second. The two builds differed only in this, and alternated for three runs of 18 s.

| a lookup, ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| without | 14.5, 14.3, 15.7 | 103, 112, 114 | 128, 159, 186 |
| with | 13.9, 14.0, 13.8 | **30, 32, 27** | 53, 85, 37 |

Two cases let a reader see a checkpoint's version while the store refuses every stamp. They then kill the node and take the catalog back. After a replay, and after a restore, each version that was read must have the same rows.
