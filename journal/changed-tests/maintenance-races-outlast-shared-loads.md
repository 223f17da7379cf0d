# The maintenance races wait for loads that outlive their callers

`simulate` in `internal/maintain/races_test.go` failed once with a goroutine still blocked in `archive.shareLoad`. A shared load goes on after its caller has stopped, and a manifest's then asks for its chunk.
That second request can begin after the test has seen no request in flight, and virtual time stops when the test returns.

The test now lets virtual time pass for longer than any request takes, once all actors have stopped. The epoch stands still meanwhile. Its seeds, load and checks are the same.

Checked by someone who did not write the change: as strict. The sleep comes after all actors have stopped and the epoch stands still, so nothing more is collected before the last check. (Read, not run.)
