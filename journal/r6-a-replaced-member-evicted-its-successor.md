# A replaced catalog member put its successor out

**Who found it.** The second independent test of the operator's tools. The old machine came back, and the two members removed each other five times in 40 s.

**The cause.** A member that could not resume removed whichever member had its name, even one that served at another address.

**The fix.** Without `--replace`, a member removes only one that has its own address or its own raft id. Otherwise it exits, leaves its data alone, and says that it has been replaced.

**The tests** are `a-replaced-catalog-member-returns-and-evicts-its-successor` and `TestAReplacedMemberLeavesItsSuccessorAlone`.

**What it costs, and what is left.** An empty disk at a new address now needs `--replace`, as the manual has always said.
