# A read of many writes waits a second for a silent owner

Two tests in `internal/read/scan/peercache_test.go` pinned the wait for a silent owner at 50 ms. That wait was itself a bug: while a backlog drained, every owner missed it, and reads flooded the store.
A read of eight writes or more now waits for a second, and the tests pin that as exactly. Where the owner answers, they still allow 50 ms. `TestAReadOfFewWritesSoonLeavesASilentOwner` pins the 50 ms for smaller reads.

Checked: not yet
