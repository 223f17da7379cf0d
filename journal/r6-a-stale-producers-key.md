# A first try of this release left a stale key for Kafka's producers

**Who found it.** An independent test of the fixes. It came with [the stored key](r6-a-new-secret-failed-kafka-producers.md).

**The cause.** Nodes of `143dcc3b` derive that key from the secret, and ignore the stored one. If they were put back and the secret was changed, the next upgrade went back to the former key, and refused the producers' ids.

**The fix.** A node that finds only members of earlier releases stores the key that those use. Accepting both keys was rejected: an id's check has 12 bits, so one producer in 4,096 would get another stream, and could land a batch twice.

**The tests** are `a-secret-changed-after-a-put-back-fails-producers-in-the-next-upgrade` and `TestTheProducersKeyFollowsTheSecretOnlyWhileNoMemberUsesTheStoredOne`.

**With all nodes stopped,** the view is empty, and did not show which release ran last. Below format 6 this release now stores the view's id a second time, so an empty view without that is an earlier release's
(`a-stale-producers-key-outlives-an-upgrade-with-all-nodes-stopped`).
