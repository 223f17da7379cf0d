# The published metadata has guards for streams

Two helpers in `internal/server/iceberg/world_test.go` demanded the form that gave streams old rows.

- `check` demanded that the oldest snapshot have no parent. It now allows guards before it, if they are `replace` snapshots that are marked as gaps, and the first has no parent.
- `rows` demanded that each summary count the files that its snapshot adds. It now also allows a count of 0 for a snapshot that is no append, if its total counts them.

Both still demand the same rows of every snapshot, and of a stream through them all.
