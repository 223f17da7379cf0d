# Nodes that flapped stopped all writes, or kept a healthy node out

**How it showed.** With 500 ms to the catalog, three of seven nodes that paused for 1.2 s in every 1.8 stopped the others for 16 to 45 s. The simulator's new check
found three more: a crash loop did the same, members that paused by turns kept a healthy node out for good, and a stuck holder with slow pongs was never evicted.

**The cause.** Every change of the view has the swaps in flight refused, and neither a paused nor a restarted node waited before it joined. A joiner had to hear all
members at one moment. And a peer's word that it is stuck counted only if its pong came within 800 ms.

**The fix.** A node that is evicted within a second and eight round trips to the catalog of its return serves a probation of 2 s, which doubles. A node whose name has two evictions
in the view lets three round trips pass after each change of the view. After 4 s, a joiner needs to hear only half the members, and to have had an answer from the rest in that time.
That count goes on through a silence that ends with an eviction. A late pong counts as word of being stuck.
One failed heartbeat no longer restarts the proof that a peer is dead, which on a catalog that stutters every 3 s could never be finished.

A node that flaps is out for longer, by up to 8 s after it is well. A node with one link that flaps now gets in, and is evicted again, about every 10 s. No format changes.

**The tests.** `TestAMajorityWritesWhileNodesFlap`, the scripts `bug-flapping-nodes-stop-all-writes`, `bug-a-crash-loop-stops-all-writes` and `bug-unsteady-members-keep-a-node-out`,
`bug-members-that-fail-restart-a-probation`, `TestADeathIsProvenOnACatalogThatStutters`, `TestSides/stuck-and-slow`, and the case `flapping-nodes-stop-all-writes`.

**Attacked** by someone who did not write it: see [the attack on membership](r4-34-attack-on-membership.md). It found a probation that never ended, and two nodes that evicted each other by turns.
