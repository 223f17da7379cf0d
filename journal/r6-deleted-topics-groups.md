# A deleted topic's groups belonged to every token

**Who found it.** The independent test of the clients. A token for another table saw such a group, and deleted its offsets.

**The cause.** A topic without a table needed only the right to read something.

**The fix.** A deleted topic needs the right on the table that it led to. If that is forgotten and the group has offsets of it, it needs all tables. A topic that was never defined stays open, so a consumer may start before it.

**The tests** are `a-deleted-topics-groups-belong-to-every-token` and `TestOnlyATopicThatNeverHadATableIsOpenToAll`.

**What it costs.** Nothing.
