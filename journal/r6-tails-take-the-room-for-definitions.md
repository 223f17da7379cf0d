# Steady writes kept new tables and tokens out

**Who found it.** The independent test of known stalls.

**The cause.** etcd reports one size, so tails counted against the room for tables, columns and tokens. The table of consumer groups was refused like any other, so a cluster's first group got no record.

**What failed.** Checkpoints came ten times sooner once 85% of that room was in use. In one run of the case, its use then swung between 49% and 129%, where it had climbed to 205%.
Four of its last seven rounds were still refused, since the trims and etcd's compaction took 10 to 15 s. It also adds checkpoints at just the load at which [they already fall behind](r5-peak-day-hour.md#what-stops-it-after-minutes).

**The fix.** A node that would refuse first reads all keys but those that writes add, and sums their sizes. If they fit, it may add a 64th of the room until it reads again, 15 s later at the soonest. That allowance still stops a burst of changes.
A counter would have been cheaper to read, but needs a new format and every change to keep it. The table of consumer groups needs no room.

**The tests** are in `internal/catalog/definitions_test.go`, and the cases `steady-writes-keep-new-tables-and-tokens-out`, in which no round was refused at up to 206%, and `a-crowded-catalog-keeps-the-first-consumer-group-out`.

**What it costs.** While the catalog is over the limit, each node that is asked for a definition reads up to about 1 MiB a second from it, on average. That was not measured with hundreds of MiB. The catalog grows under steady writes as it did.

**The fix had a bug,** which `etcd-user-cannot-see-a-full-catalog` found in 4 runs of 4. A weighing sees only the cluster's keys, so it took another user's data for records of writes, and let new tables in.
A node now weighs only if it can count no key outside its own prefix. On a shared etcd, or under a role that is bound to the prefix, the whole size counts as before. There the first bug is still open.
