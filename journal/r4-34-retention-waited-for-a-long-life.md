# Retention stood still while the nodes kept restarting

**How it showed.** In [check 3](r4-35-checks.md), with seed 43505, all nodes restarted every 12 s or so, and rows outlived their retention by two minutes (P44).
Three nodes with epochs of 10 s that restart every 4.6 s show it at once: an old row stayed for all 42 s, and went 6.4 s after the last start.

**The cause.** An owner looks for expired rows only when it polls its tables. Its first poll came at a fixed time after its start, which follows from its name:
25, 20 and 26 s for `node-1` to `node-3`. A node that lived for less never polled.

**The fix.** A node also polls as soon as it is active. With that, the row was gone after the first restart.

**The cost.** Each start reads the node's heads once more, and looks for expired rows up to an epoch sooner. When a whole cluster starts, the first nodes to join own more tables for a moment,
so some looks and checkpoints may be made twice. That was not measured.

**The test.** `TestRetentionIsAppliedByANodeThatKeepsRestarting`.

**Still open.** The same runs showed that no epoch ends while no node lives for a whole one, so erasure and garbage collection wait. Retention no longer depends on that, since each start looks anew.
An epoch must never be short, because keys and readers' files last for a number of them, and a new node has no safe way to know how old the current one is. No fix was tried.
The case is `epochs-stand-still-while-all-nodes-keep-restarting`.
