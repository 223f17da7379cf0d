# The repeat of a delete was told that its key had been reused, after the store had lost its marker

**How it showed.** In a cluster with pack stores, the main store came back from a snapshot that lacked only the marker of an acknowledged delete. The delete's repeat got 422 `key_reused`, and the word that nothing was written.
The mixed history with rollbacks found it. No row was lost.

**The cause.** The marker has the key by which a repeat's conditions are compared with the first ones. A missing marker was always taken to have been collected.

**The fix and its cost.** While the marker is too young for that, the answer is 504, with an unknown outcome. A delete that really reuses such a key gets that too.
The snapshot itself was still accepted, until [a later fix](r4-30-store-snapshot-behind-a-late-swap.md).

**The test.** The case `store-snapshot-without-a-deletes-marker-is-accepted`.
