# The first node to return expired young rows by one machine's clock

**How it showed.** Three nodes were stopped. The store and one node came back with a clock ten minutes ahead, as if they shared a machine, and the other nodes 3 s later. All 8 tables, which kept eight minutes, lost all their new rows.

**The cause.** A node [looks for expired rows as soon as it has joined](r4-34-retention-waited-for-a-long-life.md). The first one is then the only member and owns every table, so [no peer outvotes its clock](r4-29-one-clock-expired-young-rows.md).

**The fix.** A node that is alone makes no such early look if its view names another node among the departures. With that, the same run on real processes lost no row.

**The cost.** A node that has lost all its peers applies retention only at its regular poll, until 16 of its own restarts have pushed them out of the view.

**What is left.** A node that is still alone at its regular poll, which comes between 0 and 30 s after its start, goes by its own clock and the store's, as before.

**The test.** `TestAYoungNodeThatIsAloneForAMomentExpiresNothing`. The run on real processes is not a case, since it needs a build of its own.
