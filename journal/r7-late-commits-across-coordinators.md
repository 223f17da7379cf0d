# A late commit could outlive its coordinator

**The problem.** A coordinator challenges a member's commit if that member has since committed on another connection. It knew the connections only in memory.
So after a change of coordinator, a late commit could move a group forward past a rewind. The reference admitted it.

**Options.** To doubt every member's first commit to a new coordinator needs nothing stored. But a doubted commit's connection is closed, so each join or restart of a node would cut off the members of the groups that move.
Instead a stored offset has the connection of its commit and a digest of its member, from format 7 on, for up to 43 bytes. The first draft lacked the member, and so hung up on one that had replaced another. An offset without it is doubted, so a cluster at format 6 is safe too, and pays with those hang-ups.

**What it costs.** A member that has changed its connection is still hung up on once, if the new one is older than the coordinator's reading of the log. Only a clock could tell that its commit is not the late one.

**The tests** are `a-late-commit-outlives-its-coordinator` and `TestANewCoordinatorChallengesACommitFromAnotherConnection`.
