# A call may be cancelled just after the catalog's restart

`TestNoHistoryBeginsOnACatalogThatHasMovedOrRestartedSinceTheLook` failed once on a busy machine, with "context canceled". A client cancels its calls when it hears of a new leader, and that can come just after the first call to a restarted catalog has passed.
The test now waits for its second call to pass, as it did for the first. It asserts the same: once the catalog has answered, no history has begun.

A second reading found the assertion unchanged. Only the call before it may now be repeated.
