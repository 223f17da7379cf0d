# One node asked for the right catalog while another went on

**Found by** an independent test of the operator's tools.

**The cause.** A snapshot that lacks only heartbeats is old to a node that has seen those, and sound to any other. The first gave its advice before the store had its marker, and never looked again.

**The fix.** It refuses at once as before, but keeps trying to leave its marker, and gives the advice only after that. It also watches the store for a later history.
If the catalog is in one, and passes the usual check, the node says so and starts afresh.

**Not chosen.** Starting afresh whenever the revision falls. A node's memory is the only evidence if the store has lost the last packs too.

**The tests** are `one-node-asks-for-the-right-catalog-while-another-leaves-it` and `a-node-keeps-refusing-a-catalog-that-the-others-use`.

**The cost, and what is left.** One listing every 2 s while a node refuses. If its marker comes just too late, its advice stands for a few seconds before it is withdrawn.
