# A read token filled the store with commits

**Who found it.** A test of the design. With a quota of 1,000 bytes a second, commits of offsets took 20 MiB in 6 s.

**The cause.** Only produce requests asked the quota and the store's room.

**The fix.** The coordinator charges whatever a request adds to a group's next entry, so a small join that stores a large membership pays for that. It refuses commits and joins while the token is over. The node that has the connection first delays commits' answers.
Groups wait only for a bucket of their own, or a producer at its quota would stop the consumers that share its token. A sync is never refused: a rebalance that costs more than a burst could then never end.

**The tests** are `a-read-token-fills-the-store-with-commits`, `TestEveryRequestThatChangesAGroupIsCharged` and `TestCommitsWaitForRoomButNotForTheirTokensProducers`.

**What it costs.** A consumer whose token has a small quota commits more slowly, or gets a retriable error.

**What is left.** A request that changes nothing, such as a fetch of offsets, still causes an empty entry that no one pays for. The cluster makes at most 800 entries a second. A Kafka producer with a short timeout can still exceed its quota.
