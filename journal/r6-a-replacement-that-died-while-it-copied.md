# A replacement that died while it copied cost rebooted members their votes

**Who found it.** The independent test of the fixes to recovery. Of five catalog members, one was gone, and its replacement, at a new address, was killed during its copy. The first two sound members that then rebooted gave up their votes and their disks, and could not come back. The third reboot stopped all writes.

**The cause.** [Two](r6-a-dead-learner-cost-rebooted-members-their-votes.md) [fixes](r6-a-failed-replacement-blocked-the-next.md) took it that a learner has no name until it has caught up. But etcd publishes the name as soon as the learner knows a leader. With a catalog of 17 MB, that test saw the name after 0.23 s, and the end of the copy after 6.7 s.

**The fix.** Both rules go by whether a member is a learner, whatever its name. A member that resumes beside a learner also keeps that one's address. It would otherwise have written the predecessor's, from its `--members`, into its own disk.

**Why it is safe.**
- An old disk must still know exactly the catalog's members by their ids, and the others must still begin a new term without it. Neither depends on an address.
- A learner that answers at its peer port is never removed.
- One that is cut off from the returning member alone may get its vote between the reading of the list and its removal. That is then the removal of a voter, which a quorum commits.

**The tests** are `TestADiskFitsBesideALearnerThatItKnows`, `TestASilentLearnerIsAbandonedWithOrWithoutAName`, `TestALearnerKeepsItsAddressWhenAMemberResumes` and `a-replacement-that-dies-while-it-copies-costs-rebooted-members-their-votes`.

**What it costs.** A replacement that is silent for 10 s at any point of its copy may be removed by another member that must copy, and must then be started again.

**What is left.** A dead learner whose address is in `--members` still keeps out another member that must copy (`a-dead-learner-blocks-another-members-return`).
So does a replacement, [once another member has been restarted](r6-a-restart-hides-a-dead-replacement.md).
