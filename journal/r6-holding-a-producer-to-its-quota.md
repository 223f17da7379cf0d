# Holding a Kafka producer to its quota (tried, and taken out)

**The problem.** A request waits for at most half of its timeout, so [a producer with a short one exceeds its quota](r5-quotas.md#kafka). A review proposed to stop reading its connection instead.

**What was built.** A request waited for as long as the quota asked, and nothing behind it was read.

librdkafka, without idempotence, sent 20 records of 20 KB under a quota of 5,000 bytes a second. A request had 2 s, and a record 20 s. There was one run of each.

| | records delivered | records that failed | rows | distinct rows |
| --- | --- | --- | --- | --- |
| as it is | 15 | 5 | 29 | 17 |
| held to the quota | 5 | 15 | 9 | 5 |

**Why it was taken out.** The producer dropped three times as many records, which is what a refusal would do. Either way it sent again what had timed out. A nearly full store limits such a token in any case.
