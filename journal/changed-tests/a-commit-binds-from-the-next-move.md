# The mixed history holds a consumer to a commit from its next move

The judge held every record to the last commit (P140). But a commit does not move a member that is reading, and [librdkafka can repeat records by itself](../r6-librdkafka-repeated-records-of-a-lost-assignment.md), with any broker.

A broker has two ways to send librdkafka back, since that drops any record below the offset that it asked for. The consumer now notes both, and the judge holds it to its commits from there:

| the broker's answer | what later records are held to |
| --- | --- |
| the group's offsets, at an assignment or for a new member | every commit that was confirmed before |
| `OFFSET_OUT_OF_RANGE` | the last commit, or the refused offset if that is lower |

Between those, P139 still demands that a record whose offset falls is one that the group has had.
The consumer's positions no longer fall within an assignment. Otherwise a lower commit could land without being confirmed, and look like a forgotten one.

`mixed-history-checker-catches-forgeries` keeps its forgery of P140, and has a new one for each row of the table. It also demands that a plain repeat passes.
`mixed-history-checker-hears-of-a-consumers-moves` shows that the real client notes both moves. The faults, the limits and the seeds are the same.

**Checked by someone who did not write the change, by reading:** the old judge was wrong, and the new one is as strict for what the cluster decides. Any number of repeats within one assignment now pass.
Stale records that come just after an assignment could still fail it by chance. To ask `committed()` after each commit and assignment, and judge that answer, would be stricter. That is not built.
