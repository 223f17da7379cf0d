# A dead learner cost rebooted members their votes

**Who found it.** The independent test of the operator's tools. Of five catalog members, one was gone, and its replacement had failed at its start. Each sound member that then rebooted gave up its vote and its disk, and could not come back. The third reboot stopped all writes.

**The cause.** A member resumes only if the catalog's members have the addresses that `--members` gives for their names. A learner that has never started has no name, so no disk passed. The member then removed itself to become a learner, and etcd allows only one.

**The fix.** A learner's address is not compared. The disk must still know its id. At first this held [only for a nameless one](r6-a-replacement-that-died-while-it-copied.md).

**The tests** are `TestADiskFitsBesideALearnerThatItKnows` and `a-dead-learner-costs-each-rebooted-member-its-vote`.

**What it costs.** Nothing.

**What is left.** A member whose disk is older than the dead learner must still copy, and waits as one with an empty disk does (`a-dead-learner-blocks-another-members-return`). To have it keep its vote meanwhile was not tried: a voter that is down raises the quorum.
