# A catalog member that had just been given its vote denied its log

**How it showed.** A tester found it by reading the code. A member that had copied from the others got its vote, helped one other to commit a write, and stopped before it served.
That other member then came back with an old disk. It and the third elected a leader, and the write was gone.

**The cause.** The seal said `learning` until the member served, which is after it has compared its database with the others'. A disk with that seal counts as empty, since it has promised nothing. But by then it had.

**The fix.** A learner seals its disk as `filled` before it asks for its vote. Such a disk is in doubt, and its log counts like any other. It is still a mere copy when databases are compared, also after a restart.
A member says that it is copying for as long as it knows itself as a learner, so [one that has lost its leader](r4-30-a-learner-kept-its-lost-leader.md) still holds up no one.

**The test** is `TestAWriteSurvivesOnAMemberThatWasJustPromoted`, with three real members in one process.

**The cost** is one more sync for each copy. An earlier release takes the new seal for a disk in doubt, which it is.
A member in doubt may now wait for a new voter that has the best log but has not heard of its vote, and so calls no election. That needs the leader to fail just as the vote is given. It was not seen, and loses nothing.
