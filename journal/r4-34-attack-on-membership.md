# An attack on the new membership rules found eight more faults

**Safety.** Nothing was found. A takeover is an ordinary swap of the view, and no condition of a table's swap has changed. The older release looks records up by
incarnation, so it never sees those of nodes outside. Its nodes write none while outside, and so do not count for a new node's side: until the upgrade is done, some lock-outs
remain as they were. Mixed clusters were only read, not run.

**Liveness.** The simulator has a new fault (`links`) and three new sweeps (`lasting.go`). These showed, there or on fresh seeds of the older sweeps:

| what went wrong | the fix, and its cost | script |
| --- | --- | --- |
| A holder whose load of a long tail kept timing out kept its turn for ever. Such loads do not count as being stuck. | It is unfit for 10 s. After an outage of the catalog a turn may move without need. | `bug-a-holder-that-cannot-load-a-long-tail-keeps-its-turn` |
| Every stutter of the catalog restarted a probation, so a long one never ended. | Only 2.5 s without the catalog restart it. | `bug-a-stuttering-catalog-restarts-a-probation` |
| A node in a crash loop counted as cut off from a side that it answered, which then had less than half. | It counts for neither. | `bug-a-crash-loop-keeps-the-half-with-the-store-out` |
| A node that kept pausing counted for the view by its record, but not for the other side, and made a tie. | After a pause it counts for no side for 3 s, as after a start. A takeover by woken nodes is up to 2 s later. | `bug-a-node-that-keeps-pausing-counts-for-one-side-only` |
| The ends of a link that flapped evicted each other by turns, so a healthy member paid. | A node that was evicted in the last minute gives way. If both were, the link costs 2.6 s and not 0.7. | `bug-the-ends-of-a-flapping-link-evict-each-other` |
| A node with one short pause after another forgot its peers' silence each time, and was late to refuse writes. | A pause excuses a silence only once. | `bug-a-starved-node-keeps-forgetting-that-it-is-cut-off` |
| Nodes without the store took the turn from each other, and a healthy origin gave each longer than the last. | A fit origin gives an unfit holder 2.5 s. | `bug-unfit-nodes-pass-the-turn-around` |
| Two sides took the view from each other every 4 to 8 s. Each time a node without the store got in first, and kept a part of the winners out. | Such a node waits a second after a takeover. | `bug-storeless-nodes-make-two-sides-fight` |

No format changes. The model needed no change, since it lets any node evict any member at any time, and has no clock.

**Still open.** A node whose every step waits long for a CPU can take over 5 s to refuse writes: in 7 of 200 runs if the waits are up to 700 ms, and in none if they are up to 500 ms.
Its writes still need the turn, so nothing collides. `test/sim/testdata/open` has the script.

**Fixed since.** Where a cut left two majorities that differed by one node, a member that kept pausing made them seem equal, and the smaller kept the view. Like a node outside, a member now counts for no side
for 3 s after a pause. So a side that is locked out may take over from members that have all just paused. The script is `bug-a-pausing-member-makes-two-majorities-seem-equal`.
