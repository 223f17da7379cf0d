# Some jumps of the clocks did not hold a retention rule

**Who found it.** The second independent test of the core saw that a stop of 16 minutes held a new rule, but not one that was nine minutes old.
The list of promises noted that a jump of under a tenth of `keep`, which can be days, expires rows that much too early.

**The cause.** The limit was added to the longest time that the epochs since the trusted reading can have taken, so it grew with that reading's age. And it is large, because the epochs can't tell a jump from a stop.

**The fix.** The limit is added to the shortest time that the epochs can have taken. At least half of it stays beyond the longest, so that late epochs alone hold no rule.
A node on Linux also compares the time of day with the machine's uptime, which tells a jump from a stop or a sleep. After a step of over 15 minutes, the limit is 15 minutes under any rule. The stored reading notes that as `stepped`, for the next owner.

**The tests** are `an-older-rule-is-not-held-after-a-long-stop`, `TestAJumpIsNoticedHoweverOldTheTrustedReadingIs`, `TestAStepThatANodeHasSeenIsHeldHoweverLongRowsAreKept` and `TestOnlyAClockThatIsSetForwardCountsAsAStep`. No test sets a real clock.

**What it costs.** If epochs have been late, a stop that is that much shorter than the limit holds a rule too. A node notices a step only when it next looks at a rule, so a step from long before may hold one.

**What is left.** A clock that is set while the owner is down looks like a stop, so a tenth of `keep` is still allowed then. Allowing less would hold every rule after each night that a cluster is off.
`TestAClockThatIsSetWhileTheOwnerIsDownIsExpectedToExpireRowsEarly` shows that.
