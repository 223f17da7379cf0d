# A failed replacement of a catalog member blocked the next

**Who found it.** An independent test of the operator's tools.

**How it showed.** A replacement ended before it had started to serve. Every later one at another address waited for good, so the catalog stayed at two voters.

**The cause.** A learner has no name until it starts, so no replacement took it for its predecessor. etcd allows only one learner.

**The fix.** `--replace` also removes a learner whose address is not in `--members`, once its peer port has given no answer for 10 s. A learner has no vote, so that takes nothing from a quorum.

**The first fix** did not ask that port. An independent test of the fix found that of two replacements at once, one removed the other while that was copying. The second still passed over [a learner that had a name](r6-a-replacement-that-died-while-it-copied.md).

**The tests** are `a-failed-replacement-blocks-the-next` and `two-replacements-remove-each-other`.

**The cost.** The second replacement waits 10 s. It also removes a replacement that is paused or cut off for that long while it copies, if their `--members` differ. That one must then be started again.

**What is left.** Of five members, one that dies while it copies keeps another from returning (`a-dead-learner-blocks-another-members-return`). Its address is still a member's. No fix was tried.
