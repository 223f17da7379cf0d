# A resting table's saved head, and the model's followers

- `awaitTidy` in `test/maintain` demanded that the store have only what the manifest lists. With [lanes](../r5-lanes.md) a resting table also keeps a copy of its one version record,
  so that its next write waits once. The test now passes over a saved tail that ends at the head, and over no other. Its deadline is the same.
- The model-based test took every 410 to a follower for a failure, though docs/api.md promises one at a gap. No seed had drawn that until 1000035 and 1000193, which came with nested types.
  It now takes a 410 only if the model has a row that was appended after that version, and has expired or been erased. The seeds are the same.

Checked by someone who did not write the change: each allows one thing more, and neither hides a bug. `awaitTidy` still fails on a pack or an older tail, but would pass several copies of the head's tail.
The model takes a 410 only where docs/api.md promises one, but does not demand it there.
