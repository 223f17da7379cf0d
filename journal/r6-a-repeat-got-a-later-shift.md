# After many moves, a repeat was told a wrong offset

**Found by** the independent record of all clients. A batch was told 0, and its repeats 2000000, 4000000 and 6000000.

**The cause.** A topic keeps 32 notes of its former shifts. When the oldest went, its versions fell to the table's next note.

**The fix.** Two notes of one table are joined instead. If their shifts differ, those versions' repeats are told a negative offset, as for an attempt that has left the history.

**The tests** are `a-repeat-after-many-moves-is-told-another-offset` and `TestNoVersionGetsAnotherShiftHoweverOftenItsTopicMoves`.
