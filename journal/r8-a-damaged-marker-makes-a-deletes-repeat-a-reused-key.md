# A damaged marker made a delete's repeat a reused key

**Found by** the test of the core under faults. With one bit flipped in one answer of the store, the repeat of a delete that had landed got 422 `not_written`.

**Cause.** A delete's marker is the key of the digest of its conditions, and had no checksum. A damaged key gives another digest.

**Fix.** The marker is sealed. The seal is a part of the key, so earlier releases compare by it as before. Conditions count as different only under a sound marker. Otherwise it is fetched three times, and the repeat then gets 504.
An earlier release's marker is fetched three times too, and then believed. Those last for 50 epochs.

**Test.** `a-damaged-marker-makes-a-deletes-repeat-a-reused-key`. It costs a few bytes for each delete.
