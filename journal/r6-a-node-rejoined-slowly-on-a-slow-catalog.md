# A node rejoined slowly on a slow catalog

**Who found it.** CI, in `TestARollingRestart` and `TestAZoneFallsSilent`.

**How it showed again.** Both fail under the race detector on four cores that other work shares. A restarted node needed 23 s to join, and a woken one 16 s. The restarted one logged no failure.

**The cause, by reading.** A starting node made about 22 calls to the catalog one after another, with calls to the store between them.

**The fix.** A node that has seen a member record a fresh marker, and has found that in its store, leaves none of its own. That is all the proof it needs, and saves about seven calls.
The comparisons that only read now run side by side, also when a node is in doubt, and their verdicts are taken in the old order.

**The tests** are `TestAMembersFreshMarkerIsEnoughForAStartingNode` and `TestAStartingNodeComparesSideBySide`.

**What it costs.** A starting node that is refused has made a few more reads. One that is not learns that the store takes its uploads only from its first probe.

**Still open.** With few enough cores both tests fail anyway. In that run the other nodes' writes waited 15 and 45 s.

## On a slow store

The independent test of the record found the like: on a store that takes 1.5 s, a woken node was out for over 20 s after 2 of 10 pauses. It listed the markers, the forks, the stamps and the packs one after another.
The first two now go beside the others.

| 12 pauses each | seconds until the node wrote again |
| --- | --- |
| with the markers beside the rest | 4.2 to 16.3 |
| with the forks too | 4.6 to 9.6 |

Two or three requests still follow each other, so a few very slow ones can pass 15 s.
