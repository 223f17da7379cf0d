# A writer with a slow clock sent nothing again, and reported success

- **Found by** the independent test of the clients.
- **It showed** with a sender whose clock was a minute slow. It passed over two lost writes that it still had.
- **Cause.** Both writers compared `resend_from`, which is the cluster's time, with their own clock at each acknowledgment.
- **Fix.** They go by the node's time in [the receipt](r8-a-write-that-is-sent-again-carries-its-receipt.md). A write that has been sent again keeps its new receipt, since a second loss would otherwise pass it over.
- **Tests.** `a-writer-with-a-slow-clock-resends-nothing-and-succeeds`. In the Go client's tests of `Resend`, the nodes' clocks are now an hour ahead.
