# An old Sarama fails records that it should retry

**How it showed.** Found by a tester. docs/kafka.md said that producers retry `KAFKA_STORAGE_ERROR`, but Sarama failed records with it.
We sent 12,000 records with idempotence while each of three nodes was killed in turn. Sarama 1.62.0 had all acknowledged, and each landed once. Sarama 1.38.1 had 1,322 acknowledged and failed 9,163.

**The cause.** Kafka's protocol calls the code retriable, but Sarama [retries it only from 1.43.3 on](https://github.com/IBM/sarama/pull/2939).

**What was tried.** Answering requests as old as that release's with `NOT_LEADER_OR_FOLLOWER`, which it does retry. It did no better: 1,097 records were acknowledged, 183 failed,
most of them with `INVALID_RECORD`, and the others had no answer after 40 s. So the code stays, and only the document changed. No record was doubled in either run.
