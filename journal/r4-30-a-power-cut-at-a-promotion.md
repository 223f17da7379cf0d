# A power cut at a promotion stops the catalog

**How it showed.** A tester found it. One of three members had lost its disk. The power failed for all when the leader had committed its promotion, and the others had not heard so.
All returned with equal logs, and the former leader waited for ever. Nothing is lost.

**The cause.** It came with [the wait for a quorum of the voters that a member's own disk knows](r4-30-members-elected-without-the-best-log.md). The former leader resumes last if it is listed last, and sees two of its three voters run.
But one of those knows only two voters, and the other takes itself for a learner.

**The fix.** That wait applies only if another member's log is better. It costs nothing, since a member with the best log lets no worse one be elected with its vote.

**The test** is the long case `a-power-cut-at-a-promotion-stops-the-catalog`.
