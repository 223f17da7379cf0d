# Settling many removals took the owner over its memory

**Who found it.** The independent test of keyed tables. Twelve million removals took a node of 1 GiB to 1,250 MiB.

**The cause.** A contest works in shares, but gathered the graves of all of them, which were then copied four times. Each read also held all of a table's runs of graves, and those in the tail even if it needed only ids.

**The fix.** A table with `newest_by` is settled in steps of one share, each up to an earlier version. Reads visit one run at a time, and take room for the large ones that they fetch.

**An option that was dropped.** Landing the graves of each share ahead of the settlement would raise the floors of rows that are still unsettled, and could change what a read shows.

**The tests** are `settling-many-removals-exhausts-a-node` and `TestChangesThatAreStreamedOrSettledInStepsShowTheSameRows`. The case ends at the first step, at 227 MiB.
So 20 million removals were also settled to the end, on a crowded machine. That took 152 s, and the node peaked at 863 MiB, lookups included.

**What it costs.** More versions and more runs. Beyond the eight million graves that a node caches, reads of unsettled keys fetch runs again, as before, but now in turn: 32 lookups at once took 2.5 to 16 s with those 20 million.

**What is left.** A step takes at least one whole version, and all the rest if the history is damaged. A large run that an earlier release has written is still read whole.
