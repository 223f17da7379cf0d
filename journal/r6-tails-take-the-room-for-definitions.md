# Steady writes still keep new tables and tokens out

**Who found it.** The independent test of known stalls. `steady-writes-keep-new-tables-and-tokens-out` is expected to fail.

**The cause.** etcd reports one size, so tails count against the room for tables, columns and tokens.

**What was tried.** Checkpoints came ten times sooner once 85% of that room was in use. In one run of the case, its use then swung between 49% and 129%, where it had climbed to 205%.
The case held, but four of its last seven rounds were still refused, since the trims and etcd's compaction took 10 to 15 s.

**Why that was not kept.** It is no whole fix, and it adds checkpoints at just the load at which [they already fall behind](r5-peak-day-hour.md#what-stops-it-after-minutes). That was not measured.
Counting definitions apart needs a counter that every change of one keeps, and so a new format. That was not tried.
