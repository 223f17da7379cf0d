# Good records became rejects on stale word

**Found by** the independent test of Kafka's clients, and the list of promises.

**How it showed.** For a second after `topic set --evolve`, other nodes rejected values that needed a wider column. One wrong 404 from the registry did the same to a whole batch.

**The cause.** The topics were read again only for unknown fields, and the registry was asked once.

**The fix.** Any batch with rejects reads the topics again. A missing schema is asked for again for 2 s. A longer doubt would lose batches with `acks=0`, which now leave rejects.

**The cost.** A shared read of the catalog for each batch with rejects, and 2 s for the first batch of a schema that is really missing.

**The tests.** `TestARegistryThatLagsForAMomentMakesNoReject`, and the case `kafka-record-is-rejected-just-after-its-topic-began-to-evolve`.
