# A healthy majority was locked out of the view without end

**How it showed.** In four ways, each with two faults: a majority with one member in it, a split that the half without the store won, two restarted
nodes beside a cut-off one, and a lone member with round trips of 1.2 s. In the first two, no node took any write.

**The cause.** A joiner must hear every member, and the one way round that was too narrow. Nodes outside counted only those that they had seen
in a view, only if they heard no member at all, and knew nothing of the store. Since they could overcount, a back-off of two minutes kept them from fighting.

**The fix.** One rule replaces all that (`member/outside.go`, `sides.go`). A node that is locked out has everyone write a heartbeat record, which now says whether
the node has the store and whom it hears. If the largest set of nodes that have the store, hear each other and include it is larger than any that the
view allows, it evicts the members that cannot work with that set. The nodes that can join the view as it is count for the view, so the losers do not take it back.
A node admits only itself, as before, and fencing is unchanged: the model lets a joiner evict any members at all (`TAKEOVERS=1`).

A few nodes that are cut off from most others do not take the view even if they alone have the store, because a node that cannot reach its peers must refuse writes.

Heartbeat records have four new fields, and nodes outside the view have records. The older release ignores both. A node that is locked out writes to the catalog twice a second,
as it did, and now so do the others outside. A node that has just started or regained the store waits 3 s before it takes over.

**The tests.** The simulator counted a 503 as an answer, so it has a new check (`majority.go`) and three new sweeps (`lasting.go`). On the old rule, 20 of 2,400 scripts
failed. Besides: `TestSides`, the scripts `bug-a-majority-with-one-member-is-locked-out`, `bug-the-half-without-the-store-keeps-the-view`,
`bug-a-restarted-majority-is-locked-out` and `bug-a-slow-member-locks-the-majority-out`, and the four cases of like names.

**Still open.** If many nodes lose their swaps while their heartbeats and trial swaps pass, each is found out only once it has the turn. On a sluggish
catalog that takes over 4 s for each, so four in a row break the bound. `test/sim/testdata/open` has the script.
A trial swap is now larger than a packet, so the one cause that we know of, a wrong MTU, fails it too (`TestATrialSwapDoesNotFitInOnePacket`). For a fault that tells the two apart in
another way we see no fix: only a real swap shows it, and those go one at a time.

**Attacked** by someone who did not write it: see [the attack on membership](r4-34-attack-on-membership.md). It found two more lock-outs, each beside a node that flaps.
