# Fresh seeds found sixteen stalls

**How it showed.** On the code of `dfb8b49c`, with `go test ./test/sim -run '^(TestAMajority|TestAFlapping|TestTheViewComes)' -seeds 400000 -first-seed 71000000`. Every failure was a stall, and none broke a rule of safety.

| draw | scripts | failed | still fail |
| --- | --- | --- | --- |
| `DrawTangle` | 8,000 | 5 | 0 |
| `DrawPoorLinks` | 8,000 | 3 | 0 |
| `DrawLasting` | 100,000 | 5 | 1 |
| `DrawLockout` | 100,000 | 3 | 1 |
| `DrawFlapping`, `DrawFlappingLockout` | 20,000 and 8,000 | 0 | |

The last column counts those same seeds. The 16,000 tangles and poor links were all played again with the first five fixes below. One failed, 71003664, which had passed before: the seventh fix is for that.
The other draws were played again only with CI's seeds.

## Fixed

No format changes. Each script fails without its fix under some of CI's 50 seeds.

| seeds | the cause | the fix, and its cost | script |
| --- | --- | --- | --- |
| 71000379, 71002326, 71002724, 71005140, 71006967 | The member that kept a node out had lost another link too. Nothing used that one, so no one knew, and the view seemed as large as the node's side. | A node that is locked out by at most eight members asks the others about them, and those then ping them. That costs each member up to eight more pings every 300 ms meanwhile. An older member takes the question for a probe under way, and may wait 2.2 s and not 0.2 before it probes those itself. | `bug-an-unused-broken-link-keeps-a-node-out` |
| 71004847, 71005341 | A member with several poor links evicted the same healthy peer each time that it came back. | It does not evict that peer again for their link while it has lost a ping to another, or had a late pong, in the last minute. Such a link then costs 2.6 s and not 0.7. | `bug-a-node-with-poor-links-keeps-evicting-one-peer` |
| 71001208 | A claim was sent again every 500 ms, always while a link with a period of 1 s was down. | After 4 s the period varies between 300 and 500 ms. A claim that waits so long costs a third more messages. | `bug-resent-claims-keep-step-with-a-flapping-link` |
| 71019495 | A stutter of the catalog just before its eviction made a node blame the catalog for its hung swap, so it came straight back. | It remembers that the swap was stuck while its heartbeats got through, and serves the 8 s. | `bug-a-stutter-spares-a-hanging-node-its-probation` |
| 71058612 | A node outside whose heartbeats landed but timed out could never join, yet counted for the view. | After 2.5 s without an answer its record says that it counts for no side. | `bug-a-node-that-cannot-join-counts-for-the-view` |
| 71079910 | Both ends of a broken link were a second or more from the third member. Each was isolated and alone, so neither acted, and the third waited for both until the fault ended. | Such a node resigns if a slow peer's record has a larger reach. It was refusing writes already, and must now join again. | `bug-slow-members-never-settle-a-broken-link` |
| 71003664 | A node took over on records from before it lost its side, and then took writes. The earlier fixes made that likelier in this script: 41 seeds of 200 against 1, and 2 with this fix. | It waits while a member that it would keep is silent. | `bug-a-node-takes-over-after-it-has-lost-its-side` |

The first and the last of these were undone for a while, because of [a bug that lay elsewhere](r4-34-refusal-after-a-late-failure.md).
[The attack on these fixes](r4-34-joins-and-takeovers.md) led to five more, among them those for 71011339, 71017323 and 71093035.

## Still open

The scripts are in `test/sim/testdata/open`.

| seeds | what happens | what we learnt | script |
| --- | --- | --- | --- |
| 71089883 | Four nodes lose only their real swaps. | It is [the known stall](r4-34-majority-locked-out.md). | `many-nodes-lose-only-their-full-swaps` |
| 71031760 | With 560 ms to the catalog, six nodes need 7 s to take over from a slow member, 4 s to join one by one, and as long again for their classic turns. | Nothing is stuck. A node admits only itself, so joins can't be merged without a new rule. Not tried. | `six-nodes-take-over-and-join-one-by-one-on-a-slow-catalog` |
