# Removed keys could be listed from the bucket

**Who found it.** A test of the listed limits. At twice the deadline, 100,000 guesses gave back three removed phone numbers.

**The cause.** The digests' secret was stored beside them, [so that a restore needed only the store](r5-graves-secret.md).

**The fix.** From format 6 on, a run stores a salt, and its secret comes from that and a key of the cluster's. The catalog keeps that key through changes of the secret. The settings log has a sealed copy, and the copies of a catalog that a restore puts into the store lack it. A restore that finds no key names the loss.

**The tests** are `removed-keys-can-be-listed-from-the-bucket-after-erasure`, `a-restore-with-a-new-secret-names-the-removed-keys`, `TestOnlyTheClustersKeyTellsWhichKeysWereRemovedSinceTheUpgrade` and `TestTheGravesKeyOutlivesAChangeOfTheSecretAndALostCatalogOutsideTheStore`.

**What it costs.** To lose the catalog, its backups and the secret together now forgets the removed keys. Whoever knew the first secret still has the key. Runs from before format 6 keep their secret beside them.
