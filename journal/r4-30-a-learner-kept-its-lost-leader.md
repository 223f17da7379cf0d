# A rebooted catalog member waited for ever beside one that was copying

**How it showed.** A tester found it. One of three members was copying from the others after its disk was lost, and a second rebooted with a sound disk.
All three then ran, and the catalog never served again. No data was lost.

**The cause.** A learner never calls an election, so it went on saying that it had a leader, after that one had stepped down for lack of a quorum. The rebooted member therefore waited to return by way of a working catalog,
which only it could make work. Had it got past that, it would have counted the learner as the second member of a quorum, and waited again.

**The fix.** A member that is copying says so, and never says that it has a leader. Each other running member says which voters it knows.
The learner counts towards a quorum only if one of them may have given it a vote, since it may then be a voter without knowing yet.

**The tests** are the cases `rebooted-member-waits-for-ever-beside-a-learner` and `a-learner-counts-towards-a-rebooted-members-quorum`, and `TestALearnerCountsForAQuorumOnlyIfItMayHaveAVote`.

The first fix only counted the voters. A tester showed that with five members, one that has missed the replacement still counts the learner's former self. That is `rebooted-members-wait-for-ever-beside-a-learner-and-a-laggard`, among the long cases.
The tester also showed that it let a catalog of five go back, after three bad disks and a cut. While two members are being replaced only three vote, and a member in doubt joined two that were a quorum already.
It now waits if any running member knows a quorum of running voters without it (`TestABareQuorumIsOfThoseWhoVote`, and the long case `old-member-votes-beside-two-that-are-being-replaced`).
Another tester showed that this rule could hold a member back for ever, on the word of one that had missed later promotions. That word no longer counts if the member's own database is later and has no such quorum
(the long case `rebooted-members-wait-for-ever-beside-one-that-knows-three-voters`).

**The cost** is three more fields in what members tell each other. Beside a member of an earlier release, which leaves them out, the wait remains.
