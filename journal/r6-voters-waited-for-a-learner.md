# Voters waited for ever for a learner that was ahead

**Who found it.** It was [a known issue](r4-30-a-learner-ahead-stops-the-catalog.md).

**The cause.** They could not tell whether the learner had been given its vote, and had helped to commit what only it still had.

**The fix.** Its vote counts only once a quorum of the others has the entry that promotes it. Members now tell each other whom their logs and databases promote.
They go on if none has that entry, and one has all that the learner has applied. A member with an empty disk, or of an earlier release, does not say, and then they still wait.

**The tests** are `a-learner-that-is-ahead-after-a-power-cut-stops-the-catalog` and `TestALearnerThatIsAheadHoldsTheOthersUpOnlyIfItMayHaveCounted`.

**What is left.** They also wait if a voter has the promotion, and the learner alone has a later entry. That looks just like `a-promoted-member-that-has-not-heard-is-outvoted`, where going on loses writes.
