# Lineage columns, delete files, and two slow paths

All figures are from a shared machine of 32 cores with a load average of 25 to 45.

## Each row's id is in its file

An engine deletes by position, and we delete by id. A file's ids used to be a range less a bitmap in its footer. That grew to 1.2 MB with half the ids missing,
and the copies made for Iceberg did not know their ids at all. Now every data file ends with Iceberg's `_last_updated_sequence_number` and `_row_id`, delta-encoded.
The first replaces our own version column. A read decodes the ids only where it must leave rows out.

| `BenchmarkWrite`, medians of five alternating runs | CPU for a write, before | after | bytes for a write, before | after |
| --- | --- | --- | --- | --- |
| a small checkpoint | 29.9 µs | 28.5 µs | 1,023 | 1,033 |
| a checkpoint | 15.6 µs | 16.9 µs | 741 | 740 |
| a large checkpoint | 15.9 µs | 15.1 µs | 730 | 722 |
| the first compaction | 14.5 µs | 13.9 µs | 731 | 722 |

The differences are within the noise. The new column is paid for by the version's, which is no longer hashed and put in a dictionary.

## Delete files are found again by their contents

Every base wrote all position deletes anew. For 45 million positions in 26 files that took 2.6 to 3.1 s of encoding and 48 MB.

| option | why not |
| --- | --- |
| list the delete files in the publication | Its size would grow with the table, and it is gone after 21 epochs without a load. An occasional reader would pay each time. |
| have garbage collection follow the publication | It knows nothing of Iceberg today, and is the code in which a mistake loses data. |
| **a digest of the contents in the key, and an epoch that is still to come** | It costs one listing for each base that has a large delete file. |

Garbage collection is unchanged, since it takes no object before its epoch has closed. Such files hold no values, so erasure is unchanged too.
An unchanged base now takes 25 ms and writes 5 KB. The first takes 0.56 s and 14 MB, because positions are delta-encoded and eight files are made at once.

## Live copies

Engines are ten times slower on a file of which a tenth is deleted, and deleted rows stay for about 42 hours.

| option | why not |
| --- | --- |
| begin erasure early | A large delete is the kind that is a mistake, and its rows must stay in earlier versions. |
| let a load make the copy | The load would wait for it, and a copy that outlives its publication holds values that erasure cannot find. |
| **maintenance makes a copy, to which the file's entry points** | Until erasure, the file takes up to 1.9 times its room. |

Rows that have expired are in no version, so their file is simply written anew, now at a tenth and not at half.

**What failed.** `TestReadersShareTheIDsOfDeletedRows` allows 512 MiB, and took 604 where it had taken about 400. Four copies were made at once, each waiting one held its ids,
and counting the ids in a row group's size had given a narrow table a third more groups in its footers. All three were undone.

## A load of sparse rows

A million rows with three values in 1,000 columns took 23 s to encode, over half of it in the library, which handles each null by itself. Filling nulls in bulk made that 18 s.
So four million could not be copied within a request's minute, and each retry began again: two loads in a row got 503. A publication now goes on for up to five minutes,
whatever becomes of its request, and the first load was answered after 83 s on two cores. **Wrong guess:** that eight cores would help. It took 73 s, because the memory for wide compactions has room for one such copy at a time.

## A lookup when the owner is new

The tail then comes from the store. It was fetched only after the files had been opened, from 64 packs at a time. Now it is fetched from the start, from 256 at a time.
These are from `TestLatencies`, with 5,144 files, a store at 25 ms, and 200 attempts. The earlier figures are from [30 attempts on another day](r2-6-old-tables.md).

| packs in the tail | p50 and p99 before, ms | after |
| --- | --- | --- |
| none | 227, 361 | 213, 400 |
| 300 | 478, 627 | 230, 467 |
| 1,000 | | 323, 557 |
| 2,000 | 733, 1,028 | 465, 610 |

The hottest table's tail lies in up to about 1,200 packs, so **the target of 500 ms is still missed just before its checkpoint.** What is left is the node's bound of 256 GETs in flight.
With 1,024, and 512 for the tail, the last two medians were 263 and 330 ms, but the slowest of 70 still took 557 and 574. We kept the bound, which protects the store's connections.
