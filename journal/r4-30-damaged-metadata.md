# A damaged metadata file failed every load of its table

**How it showed.** After one bit had flipped in a table's newest Iceberg metadata, loads got 503 from each node that did not have it in memory.

**The cause.** Only a missing file was made again.

**The fix.** So is one that the store calls damaged, or that is not JSON. The earlier snapshots are then no longer listed. Damage that leaves valid JSON, on a store without checksums, is not noticed.

**The tests.** The case `damaged-metadata-fails-every-load`.
