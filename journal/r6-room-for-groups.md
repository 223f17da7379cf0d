# Two tokens took all room for consumer groups

**Who found it.** A test of the listed limits. Two read tokens made groups until no one could begin another, and revoking them freed nothing.

**The cause.** One token could have three quarters of a shard.

**The fix.** A shard has 6 MiB instead of 4. Of the added room, a token may have an eighth of what is left, and groups that exist may grow into the first half. Expiring groups, or a revoked token's, was rejected: offsets are promised to last, and tokens are rotated.

**The tests** are `two-read-tokens-keep-all-new-consumer-groups-out` and `TestManyGreedyTokensLeaveRoomForAnother`.

**What it costs.** Up to half as much memory again. By calculation, about 50 greedy tokens still fill a shard, until their groups are deleted.
