# A read token killed a node with follows, or took all of them

**How it showed.** 380 follows, each with 30 conditions of 1,000 values, took a node past 2 GiB. And while one token held 512 different follows
of a wide table, another token's first got 429.

**The cause.** Each constant, two bytes of a request, became a whole `Vector`, and a feed was charged only for its table's columns. That
charge came out of a plain semaphore, which knows nothing of who holds it.

**The fix.** A condition keeps its constants in one `Vector`, and a feed is charged for them. The feeds' memory is a `limit.Limit` with spare room for
clients that hold little. The cost is that a node follows about 2,500 different lists of 1,000 numbers at once, and then answers 429.

**The tests.** `TestFeedsAreChargedForTheirConstantsAndTheLargestHolderIsRefused`, and the cases `read-token-kills-node-with-follows` and `one-token-takes-all-follows`.
