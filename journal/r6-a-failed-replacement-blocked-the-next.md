# A failed replacement of a catalog member blocked the next

**Who found it.** An independent test of the operator's tools.

**How it showed.** A replacement ended before it had started to serve. Every later one at another address waited for good, so the catalog stayed at two voters.

**The cause.** A learner has no name until it starts, so no replacement took it for its predecessor. etcd allows only one learner.

**The fix.** `--replace` also removes a nameless learner whose address is not in `--members`. A learner has no vote, so that takes nothing from a quorum.

**The test** is `a-failed-replacement-blocks-the-next`.

**The cost.** If two members are replaced at once with different `--members`, one may remove the other before it has started.

**What is left.** Of five members, one that dies while it copies keeps another from returning (`a-dead-learner-blocks-another-members-return`). Its address is still a member's. No fix was tried.
