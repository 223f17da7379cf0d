# Updated primary keys became rejects although their deletes came

**Found by** the independent test of the doors, with real Debezium. About half of 300 moved rows were missing after a restart of Connect, and 39 of 100 behind one busy row's queue.

**The cause.** A batch waited for a move's delete for 30 s by the clock, whether or not Connect was there, and however the delete's partition advanced. The node then let no batch of that table wait for five minutes.

**The fix.** At most 5 s count between two tries. The wait begins anew whenever a batch of the table is let through that starts no later in the source's log than the move.
Later events don't count, or a delete that never comes would hold its partition for as long as the table is in use.

**The tests** are `real-debezium-restart-of-connect-makes-rejects-of-key-updates`, `real-debezium-a-busy-row-makes-rejects-of-key-updates` and `TestAMoveWaitsWhileItsProducerIsAwayOrEarlierEventsLand`.

**The cost.** A move holds its partition for as long as any other has earlier events.
