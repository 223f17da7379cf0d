# `TestSeedsWithSwapsBehindEachOther` counted one swap in flight for each group

**The test was wrong.** A raise of the groups is a new view, for which every swap in flight must be refused. The script allowed one for each group, but here a group has up to six in flight. So the seeds 8099 and 9945 failed, with no rule broken.

**It had also been eased.** `7604e4e0` replaced "no swap is refused" by "none is refused for its view", and dropped the check of heads. Most draws then no longer noticed a refusal for a ticket or an epoch.

**The replacement** notes what a holder knew when it first sent each swap, and allows no needless refusal:

- One for its view must have been sent before its holder knew a later view. There may be six for each group at each raise, and none without a raise.
- One for its head must have been sent behind another swap. A swap can be refused for its lane with no fault, and those behind it then find another head.
- None may be refused for anything else.

The load, the timing and the seeds are unchanged. Both seeds pass, and so do the seeds 1 to 1,500.

A second reading found it stricter than `7604e4e0` had left it. It allows more refusals than the first form, but only those that a holder could not foresee.

Another reading agrees. The bound on refusals for a view is six times what it was, but each must now be explained, and refusals of other kinds fail the run again.
