# Digests under the cluster's key

**The problem.** After erasure, 1,000 guesses at the digests in the bucket gave a phone number back. The digests of keys that were removed before format 6 had their secret beside them. [The first attempt](r6-keyed-digests.md) was taken out, because a restore without the secret answered repeats with 422.

**Writes.** The stored digest is now a keyed hash of the plain one, and not of the body. That has three gains over the first attempt.

- It costs one block of SHA-256 for any body: 200 ns and no allocation, in one run of `BenchmarkKeyedDigest` on a busy machine.
- A holder can key either side itself, so it compares a plain digest with a keyed one without a second request. That covers the upgrade, and nodes that learn of the new format at different moments. Nothing new is sent.
- It is done once, in the write service, for every door. Of a Kafka batch's digest, only the half that comes from its records changes.

The key comes from that of the removed keys, which outlives a change of the secret. A restore that can't find it notes its own epoch. A write that differs from a landing of before then gets 504 `key_forgotten`, since no other answer is sure to be true.
Keying only the digests of erased writes would avoid even that. But each round of erasure would rewrite the history and the runs of producers, which retention would do all day.

**Removed keys.** The plan was to wrap each old digest in an HMAC, and sort the run again. But a digest is of no use without its run's secret, so it is enough to encrypt those 16 bytes.
A run's header has no room for both a mark and the secret, so that went into a first grave which matches no key. Merging, sampling and pruning need no change.
Short runs also lie in earlier manifests, so sealing one begins a round of erasure, which moves the segments out of those.

**Not done.**

- Writes from before format 7 keep their plain digests. Nothing marks a digest as keyed, so a rewrite could not tell which to change.
- `load`'s names are still hashes of a file's name and first row. A salt from the node would hide them. But a rerun knows its file only by those names, so whatever changes the salt makes every row land again, without an error: a restore without the secret, or an earlier `load` on a later one's table.
  Choosing the salt by a note has the same fault after a restore that lacks the note. Keying the names on the node, as digests are, is no better. A digest under a lost key still sits beside its name, so the node knows that it can't judge and answers 504. A name under a lost key is simply not found.
  Clients also read those names back, and compare the notes' hashes of rows by themselves. All of these trade a leak which needs the bucket and a good guess for doubled rows.

## A regression that the stored fixtures caught

A Kafka batch from before format 6 has a digest without its keys, and is compared with a later try by the 16 bits that come from the values alone. The first design keyed all 32 bits at once,
so after `finish-upgrade` the repeat of such a batch was refused. Those 16 bits are now keyed by themselves, for one more block of SHA-256. `test/formats` shows it.
