# Bundles were charged wrongly, both ways

**Who found it.** The independent test of the clients. Bundles of small writes got ten times the quota, and compressed ones under a tenth.

**The cause.** Each write paid for its decompressed rows, and not for its heading.

**The fix.** The request pays once, as it was sent, when its first write is admitted. Sharing its size out among the writes was rejected: a client could pad a bundle with a compressible write that is refused, and so pays nothing.

**The tests** are `bundles-of-small-writes-pass-the-quota`, `a-compressed-bundle-costs-its-quota-many-times` and `TestABundlePaysForAllThatWasSent`.

**What it costs.** The quota takes all of a bundle's writes or none.
