# kafkajs's sends took each other's numbers, and failed

**How it showed.** Four sends ran at once, and the first one's answer was lost. The others failed with `INVALID_RECORD`. Without keys, every later send that came to that partition failed.

**The cause.** kafkajs [takes a failed send's numbers back](r4-29-kafkajs-retries-differ.md), and gives them to the next. The node refused other records under used numbers for good.

**The fix.** It asks for them again (`kafka/contested.go`). With keys, the first send's retry then gets its turn and frees the numbers. Without, kafkajs deals the records out anew until they fit.
No batch of such a request may land meanwhile, so the node looks all of them up before it starts any. It fails them after 40 s, or, without keys, once they come back as they have been before.

**The cost.** A request that does not follow the last on its connection waits for a read of the catalog and a question to the holder for each batch. That is so for each partition's first batch, and only for clients as old as kafkajs.
A send that can never fit no longer fails at once, but after its retries, which take about 9 s by default.

**What stays open.** A retry of 17 records without keys fits only at its 16th try, and by default kafkajs gives up after five retries (`kafkajs-fails-for-good-after-a-lost-answer`). With 100, that case held.
A small send's retry fits on free partitions, and so lands twice. The numbers that it leaves taken then fail every send that has all partitions.
With keys, a lost request may still be landing while the next is looked up. If each landed in part, they blocked each other, so [the second now waits](r4-29-kafkajs-sends-landed-in-part.md).

**The tests.** `TestASendThatHasTakenAnothersNumbersWaitsForItsRetry`, `TestASendWithoutKeysMovesOnFromNumbersThatAreTaken`, `TestTheWaitForARetryEnds`, and the case `kafkajs-sends-at-once-swap-their-numbers`.
By hand, kafkajs made six to ten sends at once, of 1 to 20 keyed records, through lost answers and kills. In 18 runs no send failed, and every record landed once.

**The attack** found no way to drop an acknowledged record, since the lookup only ever refuses, and no state without a bound. It found two faults, which any client with a Produce request of version 7 or less could meet, except librdkafka.

- **A batch overtook one that had been turned away.** That one had not joined its stream, so the next passed for the oldest unanswered one, and resumed the stream in a replaced table past the gap.
  A refused request's batches now join their streams. (`TestABatchDoesNotOvertakeOneWhoseRequestWasTurnedAway`)
- **A wide request was never taken.** Its batches were looked up one by one. With a catalog 150 ms away, 128 of them took 39 s, which is past a producer's timeout, and each new connection begins again.
  They are now looked up together, and that request takes about 2 s. (`TestAWideRequestIsAnsweredInTimeFromADistantCatalog`)

A lookup that fails for one table still has the whole request sent again, with its batches for other tables.
