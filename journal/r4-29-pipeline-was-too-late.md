# Healthy pipelined requests were refused as too late

**How it showed.** A client kept 64 writes under way on one connection. After 48 epochs it got `too_late` and `key_forgotten`, for 312 of 2,635 writes.

**The cause.** A connection's epoch moved on only when its socket and its buffer were seen empty, which these never were.

**The fix.** Once in an epoch, a connection that is not empty counts its unread bytes. What comes behind them arrived later. It costs such a connection one system call in an epoch.

That is done only below 32 KiB. A fuller socket may have held older requests back at the client, as a frozen node's does. So a client that keeps more than that unread
for 48 epochs on end is still refused until its backlog shrinks, and so are new connections if the listener's queue is never empty for as long. Neither gets a wrong answer.

**The tests.** `TestAPipelineThatNeverEmptiesKeepsUpWithTheEpoch` and `TestWhatComesBehindALongBacklogKeepsItsEpoch`.

The case `deep-pipeline-is-refused-as-too-late` shows what is left, and is expected to fail.
