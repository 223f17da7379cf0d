# Catalog members in doubt elected a leader without the best log

**How it showed.** One tester suspected two ways by reading the code, and another showed both. In each the catalog went back past acknowledged writes, and the nodes refused it.

| members | what it takes | the cause | the long case |
| --- | --- | --- | --- |
| three | The leader is cut off just as it gives a new member its vote, and comes back with an old disk. | The new member had the writes, but had not heard of its vote, and so [counted as a learner](r4-30-a-learner-kept-its-lost-leader.md). That fix had brought this in: before it, the catalog stayed down. | `a-promoted-member-that-has-not-heard-is-outvoted` |
| five | Four disks are lost or old in a row, and a member crashes while two are being replaced. | An old disk knew only three voters, so one other member could elect it. | `an-old-disk-that-knows-three-voters-is-elected` |

**The fix.** A member in doubt waits if a learner that has asked for its vote has a better log than every other member. It also waits if the voters that its own disk knows have a running quorum without it.

**The tests** are those cases, and `TestNoMemberInDoubtElectsWithoutTheBestLog`.

**The cost.** In these histories the catalog waits for an operator, where it lost writes. By reading, it can also wait if the leader loses power just as it promotes a member.
Members tell each other one more field.
