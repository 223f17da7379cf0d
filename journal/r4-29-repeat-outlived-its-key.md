# A repeat outlived its key, and landed again

**How it showed.** A node that woke from a long pause ran deletes again that had been answered elsewhere, and removed 30 of 30 newer rows.
A large write that was repeated on a slow link landed twice, with no fault at all.

**The cause.** A request got its epoch when it reached the state machine. The time in a socket, in its own body and in the parser was invisible to the rule
that keeps a repeat from landing once its key is forgotten. A guard of one second after waking covered some of that time, and no delete.

**The fix.** A request carries the epoch in which it began (`table.Start`). The door takes the epoch that the node knew when it last saw the socket empty, which needs no clock.
Both clients also send the newest epoch that they have heard of, which covers time in a proxy. A table keeps a key for 48 epochs longer, and the holder refuses
an entry whose key a checkpoint may have forgotten since it began. Any other change is refused after 48 epochs too. The timed guard is gone.

It costs 2.4 times the space for keys, in the store and in the holder's filters, and history is trimmed that much later. An idle connection is woken every other epoch.
A request with a key that takes over 24 minutes on a busy table is refused. A forwarded entry has one more field, which older nodes ignore, so the guard is whole once all nodes are upgraded.

**The tests.** The cases `frozen-repeat-lands-twice`, `frozen-repeat-of-delete-removes-new-rows` and `slow-repeat-lands-twice`; `TestSeedsWithLateRequests`, the scripts
`bug-a-repeat-outlives-its-key` and `bug-a-slow-repeat-outlives-its-key`, `TestRulings`, door/arrival_test.go and `TestARequestThatWasOnItsWayForTooLongIsRefused`.

**The attack.** With epochs of 100 ms, a connection that was idle for 90 epochs, shallow pipelines and a slow write without a name were all served. [A deep pipeline was not](r4-29-pipeline-was-too-late.md).
