# An engine was told that it had dropped a column which was still there

**How it showed.** A column was dropped, and another was added under its name. An engine that had kept the old schema then sent the same drop, and got 200, though nothing was changed. So did a stale rename or widening.

**The cause.** Such a request looks like [a repeat](r4-31-repeated-alteration.md), which succeeds if the first one still holds. That check looked only at the names which the first had given.

**The fix and its cost.** It also looks at widened columns, and at whether a later column has a name that the first had freed (`stillHolds`). A true repeat then gets 504 too, with an unknown outcome.

**The tests.** `test_a_stale_alteration_does_not_succeed_once_another_column_has_the_name`, and `test_the_repeat_of_an_alteration_that_reuses_a_name_is_not_refused_after_a_later_one`.
