# A new secret failed every idempotent Kafka producer

**Found by** the independent test of the operator's tools.

**How it showed.** After a change of the secret, every record got `INVALID_PRODUCER_ID_MAPPING`, and so did the repeat of a batch that had landed.

**The cause.** The key that signs producers' ids and names their streams came from the secret.

**The fix.** The first node to start stores that key in the catalog, with the value that it has always had, so this needs no new format. Backups and the settings log's snapshots carry it. A restore that finds none takes it from `--previous-secret-file`.

**The cost.** A Kafka client can sign in only once its node has reached the catalog. Whoever knew the old secret still knows the key, which is of no use without a token.

**The tests.** `TestTheProducersKeyOutlivesAChangeOfTheSecretAndALostCatalog`, and the case `a-new-secret-fails-every-idempotent-kafka-producer`.
