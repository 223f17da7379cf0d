# Debezium's snapshots mislead truncates and moves (open)

**Found by** the independent test of the fixes for truncates and late events. No fix was built for these two, and each has a case that is expected to fail. [A third](r6-a-truncate-left-the-parents-snapshot.md) is fixed.

**A truncate misjudges an incremental snapshot** (`debezium-truncate-misjudges-an-incremental-snapshot`).
Such rows have no `lsn`, so they go by the order of landing. The last release did the same.

**A blocking snapshot gives a move another row's value** (`real-debezium-blocking-snapshot-gives-a-move-another-rows-value`).
The snapshot is ahead of a lagging stream, and no event is taken to precede a snapshot's row. So the move's delete takes the old key's later row. The last release did the same.
