# librdkafka repeated the records of an assignment that it had lost

**Who found it.** CI. `long/mixed-history-rollbacks` failed once with `P140 commit-forgotten`, during the fault "old catalog, nodes run".

**A wrong guess.** We suspected an OffsetFetch that was answered from the old catalog. But the records came at 73.3 to 73.5 s, and the old catalog first served at 74.9 s.

**What the record shows.** The consumer had no record for 73 s. Then one call gave it 5,000 messages, partition by partition from 15 down, which is the order in which librdkafka starts them.
Each partition had several marks of its end among its records, and a fetch gives at most one. So they had been fetched over the whole run, and kept.
The consumer committed them, and the next call gave it one partition again, from its start.

**The cause** is in librdkafka (2.16.0), and the judge blamed the cluster for it.

1. A member loses its assignment while it asks where a partition starts. librdkafka takes the answer for outdated and asks again, which starts the stopped partition. It fetches on, into a queue that no one reads.
2. At the next assignment, `rd_kafka_toppar_op_fetch_start` hands that queue to the application, and only then marks its records as outdated. An application that runs in between gets them.
3. The new assignment reads from the offsets that it has fetched, before that commit.

That these steps happened in CI is inferred from the record. We repeated them against librdkafka's own mock broker, without Turntable: a round trip of 100 ms, `unassign` 50 ms after an `assign` at the beginning, and librdkafka's main thread at idle priority on the application's core.
All 16 partitions fetched while unassigned, and all 8,000 records came twice after the next `assign`. None did in three runs with a later `unassign`, or in four without the first `assign`.

**The fix** is [in the judge and its consumer](changed-tests/a-commit-binds-from-the-next-move.md). No commit was forgotten, and the product is unchanged.

**The tests** are `mixed-history-checker-catches-forgeries` and `mixed-history-checker-hears-of-a-consumers-moves`.
