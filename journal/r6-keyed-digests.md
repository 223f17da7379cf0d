# Digests of writes under the cluster's key (tried, and taken out)

**Who found it.** A review of the listed limits. After erasure, 1,000 guesses at the digests in the bucket give a phone number back.

**What was built,** in 47 lines. From format 6 the HTTP door stored an HMAC of each digest, under [the key of the removed keys](r6-removed-keys-could-be-guessed.md). A write whose name was taken was asked for again with its other digest. Nodes also sealed the notes of `load`.
The history has no checksum of a write's rows, so for HTTP that is enough, and `an-erased-write-can-be-guessed-from-its-digest` held.

One cluster then went through these steps. After each it got a new write, a repeat of every earlier one, and another body under each name, which always got 422.

| step | repeats |
| --- | --- |
| `143dcc3b`, one node of each release, both new, `finish-upgrade` | all duplicates |
| a new secret; a restore; a restore with `--previous-secret-file` | all duplicates |
| a restore with neither a backup nor the former secret | **the four writes since `finish-upgrade` got 422 `key_reused`, `not_written`** |

**Why it was taken out.** That restore has every row, and tells clients to send their last writes again. They were then told that writes which had landed had not, and to give them new names, which doubles them.
No other answer is right. To call any body a duplicate loses a new write, and "unknown" would stop the producer for good. If the store alone can tell a repeat from another body, so can whoever reads the store.
Only the digests of erased writes could do without that. To key just those, each round of erasure would have to rewrite the history and the dedup index, which was not built.

**The notes of `load`.** Sealing them changed nothing. A load of the right guess got the erased load's producer and three of its notes' names, and a wrong guess got only the one that has no row in it.
Any machine must find those names from the file alone, and the history shows the producer.

Kafka's digests have 32 bits of the values' hash, and were not touched.

**The tests.** That case and `a-loaded-row-can-be-guessed-from-its-name` are expected to fail. `holds-a-repeat-is-known-after-a-restore-without-the-secret` fails with the attempt.
