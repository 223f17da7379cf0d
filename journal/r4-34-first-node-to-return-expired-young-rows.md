# The first node to return expired young rows by one machine's clock

**How it showed.** Three nodes were stopped. The store and one node came back with a clock ten minutes ahead, as if they shared a machine, and the other nodes 3 s later. All 8 tables, which kept eight minutes, lost all their new rows.

**The cause.** A node [looks for expired rows as soon as it has joined](r4-34-retention-waited-for-a-long-life.md). The first one is then the only member and owns every table, so [no peer outvotes its clock](r4-29-one-clock-expired-young-rows.md).

**The fix.** A node that is alone makes no such early look if its view names another node among the departures. With that, the same run on real processes lost no row.

**The cost.** A node that has lost all its peers applies retention only at its regular poll, until 16 of its own restarts have pushed them out of the view.

**The test.** `TestAYoungNodeThatIsAloneForAMomentExpiresNothing`. The run on real processes is not a case, since it needs a build of its own.

**The attack.** A node that was still alone at its regular poll, at most 30 s after its start, went by its own clock and the store's. So did one whose peers had just gone.
Such a node now expires nothing until it has been alone in one view for 60 epochs, which is half an hour (`node/expiry.go`). That is decided once the clocks have been read, so a peer that leaves during a look changes nothing.
(`TestANodeThatHasLostItsPeersWaitsBeforeItExpiresRows`, `TestALoneClockCountsOnlyAfterAWaitInOneView`)

**Its cost.** Rows can outlive their retention by that half hour, counted from the first look that is due. It begins anew with each start, until 16 restarts under one name have pushed the others out of the view.
So a single node that gets a new name at each start must live that long to expire rows, as it must to collect garbage. A single node that keeps its name never waits.

**What is left.** After that wait, or those 16 restarts, the node is a cluster of one, and two wrong clocks still expire young rows (`TestANodeThatStaysAloneIsExpectedToTrustTwoWrongClocks`).
It can't tell a clock that is ahead from a long stop: no epoch ends while all nodes are down, so going by epochs would keep rows for as long again as every stop has lasted.

A later attack on this, by reading alone, found nothing.
