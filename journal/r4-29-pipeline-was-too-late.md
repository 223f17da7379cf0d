# Healthy pipelined requests were refused as too late

**How it showed.** A client kept 64 writes under way on one connection. After 48 epochs it got `too_late` and `key_forgotten`, for 312 of 2,635 writes.

**The cause.** A connection's epoch moved on only when its socket and its buffer were seen empty, which these never were.

**The fix.** Once in an epoch, a connection that is not empty counts its unread bytes. What comes behind them arrived later. It costs such a connection one system call in an epoch.

That is done only below 32 KiB. A fuller socket may have held older requests back at the client, as a frozen node's does. So a connection that has fallen 24 epochs behind
is closed after its next answer, which says so. That costs such a client a new connection every 12 minutes, on which it sends its unanswered requests again.
New connections are still refused if the listener's queue is never empty for 48 epochs. They get no wrong answer.

**The tests.** `TestAPipelineThatNeverEmptiesKeepsUpWithTheEpoch` and `TestWhatComesBehindALongBacklogKeepsItsEpoch`.

For the closing: `TestAConnectionThatIsFarBehindEndsBeforeItsRequestsSeemTooOld`, and the case `deep-pipeline-is-refused-as-too-late`.
