# The changes of one key were held without a bound

**Who found it.** The independent test of keyed tables. 32 lookups of a key with a million unsettled rows took a node of 1 GiB to 1.8 GiB.

**The cause.** A contest that outgrows its room divides its keys into shares. One key can't be divided, so it was let grow.

**The fix.** A share whose keys fit, but whose changes do not, drops the changes. It finds each key's settled row and floor, and then reads the unsettled rows again and plays them as they pass. Scans and settling do the same.

**The tests** are `lookups-of-a-busy-key-exhaust-a-node`, `TestALookupPlaysMoreChangesThanItHasRoomFor` and `TestChangesThatAreStreamedOrSettledInStepsShowTheSameRows`.

**What it costs.** The first lookup of a key with over about 130,000 unsettled rows reads them twice.
