# The set-ups of some cases of removals

No case's limits, timing or verdict has changed.

- `a-new-consumer-keeps-a-key-whose-tombstone-is-erased-while-it-reads` sends a tombstone with a plain key to a keyed table. It now first [states that spelling](../r8-a-topic-has-one-spelling-of-keys.md). So do `holds-erasure-reaches-topics-and-tombstones` and `a-copy-takes-a-late-row-that-a-producers-tombstone-keeps-out`.
- `a-node-serves-records-that-delete-records-has-taken` has each node cache a start before the purge that it judges. A node may answer its first request for a new topic with `NOT_LEADER_OR_FOLLOWER`, which clients retry. The set-up now retries too.

A second reading compared them with their first forms, and found only those lines changed.
