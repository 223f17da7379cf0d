# A catalog member gave up as it began to copy

**How it showed.** `a-learner-counts-towards-a-rebooted-members-quorum` failed now and then, with the third member silent. With its pause at a random point of the first 5 ms, that happened in 2 of 6 runs, and in none of 42 with other ranges.

**The cause.** A new learner asks each other member once for the list of members. One was down, and the pause outlasted etcd's 1.75 s for dialling the other. The process then ended, and the rebooted member waited for it for good.

**The fix.** The member rests for a second, and decides anew what to do. `TestAMemberThatReachesNoOneAsItBeginsToCopyTriesAgain` shows it.

**Still open.** In one of those 48 runs the pause came so late that the third member had its vote, and the rebooted second had to copy in turn. Its first announcement of itself timed out, and etcd repeats that only after 6.5 s.
It was thus still a learner when the case took the third's disk again, and the catalog had one voter of two. Promoting a learner before it has announced itself would narrow that window, but other rules go by members' names. Not tried.
