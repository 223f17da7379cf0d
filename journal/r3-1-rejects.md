# Rejects

**The problem.** One bad record failed its Kafka batch. With one in 2,000, rsyslog landed nothing, and librdkafka renumbered and doubled records.
So a bad record must be acknowledged and kept. What is kept must then be read, compacted, deleted, erased, expired, verified and restored,
and rows already have some thousands of lines for that. A swap has no room for another catalog key.

## Options

They were weighed by reading the code. Only the last was built.

| | reuses | why not |
| --- | --- | --- |
| A real second table | everything | It needs a second version in each swap, a second root and name, and its own drop and rename. The holder would have to judge two writes as one. |
| Hidden columns in the rows' own files, with position deletes for engines | files, ids, deletes | A reject has no value for a required column. Incremental readers of Iceberg ignore deletes, so they would see junk rows. Every count and every read would need a filter. |
| Bytes in the version record, or in the history | the history | Rows never pass through the catalog, and the history cannot be erased. |
| **A second table inside the first** | all the code for rows | Chosen. |

## How it turned out

- A write has one more count. Its rejects are further blocks of its one batch, told apart by their field ids, so packs, checksums and the peer cache know nothing of them.
- `Snapshot.Of`, `Record.Of`, `Head.Of` and `Manifest.Of` put the rejects in the place of the rows. The scanner, the compactor, erasure and `verify` run once for each content.
- Reject ids start at 2<sup>62</sup>. The holder compares the ids of racing deletes, and with separate ranges it need not know which content they are of.
  The price is that "all ids from 0" would be an enormous bitmap, so `RowID.Earlier` says it instead.
- The write path copies the count, bounds a removal's ids by their content, and asks the catalog for newer columns when a parse has made rejects.
  Without that, a row for a column that another node had just added was diverted, which `TestBadRecordsAreKeptOnceAndFailNoBatch` shows.
- A Kafka batch's digest is of its values with their lengths, so `received_at` is no part of it, and a tombstone differs from an empty value. A stream advances by rows and rejects together.

A clean write stores no more bytes and makes no more requests. Parsing 20 rows took 11.7 µs before and 12.4 µs after, in five alternating runs on a busy machine
(11.0 to 11.8, and 11.5 to 12.9). With 500 and 100,000 rows the runs overlap. The worst body, 16 MiB of four million bad lines, took 3.1 s, and no node went above 210 MiB.

## Wrong guesses

- At first a checkpoint put all its rejects into one file, since they are few. But a sender decides how many there are, so they are cut into parts and budgeted as rows are.
- At first rejects did not count toward a write's limit on values. Giving up a row costs as much as ending one, so four million of them in a table of 1,000 columns would have been 30 times the limit.

## Tests that changed

Two tests in `test/kafka/order_test.go` made a batch fail with a bad record, to test what is told to a producer then. They now cut the batch's last record short, and expect the same answers.
`test_bad_records_fail_their_batches_and_no_others` became `test_bad_records_become_rejects_and_fail_no_batch`. `FuzzRecords` now demands each value's very bytes.
