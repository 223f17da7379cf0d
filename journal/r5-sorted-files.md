# Sorted files: a copy for engines, and the order of landing for us

## The problem

A data file has its rows in the order of landing, so every row group spans all depots, and an engine can skip none. In a trial, one depot's 30 days took DuckDB 27 s, against 1.4 s on the same rows sorted by day and depot.
[The docs](../docs/engines.md#sorted-files) say what there is now.

## What takes a row's position for its id

| place | what it assumes |
| --- | --- |
| `rows.parseFooter`, `Group.AddIDs`, `scan.Verify` | Ids rise within and between row groups. |
| reads by `version`, `after` and `from_row`; resumed reads; followers; Kafka's fetches and offsets by time | Rows come out in the order of their ids, and a row group is a run of versions. |
| lookups, the row cache and the lookup indexes | A piece of a row group has one version and consecutive ids. |
| deletes, retention, keyed tables, the start of a Kafka log | `scan.RowIDs`, and a row group's range of ids. |
| compaction, erasure, live copies, renewal after an alteration | Row groups can be spliced end to end. |
| an Iceberg append's copy of a file's later versions | The same. |
| a restore's stand-ins for lost files | `rows.Describe` takes the first and the last row group for the file's ends. |
| position deletes for engines | An id's position is its rank. |
| engines' commits | A position's id is the one of that rank. |

## The options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Sort the data file itself, and undo the sort in the reader. | No more stored bytes. But a follower or a consumer that wants a file's first row must fetch and decode all of it, hundreds of megabytes, and every place above changes. |
| Sort within each row group. | Cheap to undo, but each group still spans all depots. |
| Give the file a sorted copy that only engines see. | **Twice the stored bytes.** But only the last two places change, and both go through `scan.SortedIDs`. Live copies had shown that erasure and garbage collection need know nothing of a copy. |

A missed place fails loudly. The copy's footer has its notes under another key, so `ParseFooter`, `GroupsOf` and `Describe` refuse it, and so does `RowIDs`.

## Smaller decisions

- **The order is a table property, by field id,** like the rule for publishing. Renames, backups and restores needed nothing new. Maintenance checks the cluster's format too, since an engine could have set that property under the last release.
- **Each row group is sorted as it is decoded, and the groups are merged.** That bounds the memory: a file that does not fit becomes several runs. So no manifest entry claims the sort order.
- **Writers are not shown the order.** Nodes write their rows anew anyway.
- **Keyed tables are refused.** Nearly every load finds new dead rows in many files, and each would cost the whole id column of a copy.
- **Files of 2 MiB are sorted already,** and not just final ones. Otherwise up to 96 MiB of the newest rows would stay unsorted.
- **Only the copy has larger row groups.** A lookup fetches a whole group, so a table without `sort_by` keeps its small ones.

## Figures

`test/readers/measure_sorted.py` with 10 days: 8 million rows in 377 MB, on two nodes with `--memory 4GiB` and `--store-profile s3`, with writes going on. The machine's 32 cores were overloaded by other work, so the bytes and requests are firmer than the times.
Each cell has the median of three runs, and ends with the requests. The last two columns were run alternately, and the first before them. All answers agreed. Sorting took 82 s from the request.

| engine | query | without `sort_by` | with it | sorted by hand |
| --- | --- | --- | --- | --- |
| DuckDB | depot, last hour | 0.45 s (worst 0.53), 0.5 MB, 8 | 0.47 s (worst 0.66), 0.4 MB, 8 | 0.36 s (worst 0.38), 2.2 MB, 7 |
| DuckDB | depot, an old hour | 1.04 s (worst 1.21), 6.3 MB, 88 | 0.45 s (worst 0.57), 1.8 MB, 9 | 0.34 s (worst 0.48), 2.1 MB, 7 |
| DuckDB | a day's roll-up | 2.05 s (worst 2.30), 18.4 MB, 185 | 0.64 s (worst 0.67), 6.4 MB, 28 | 0.41 s (worst 0.47), 8.2 MB, 24 |
| DuckDB | depot, all days | 7.58 s (worst 8.14), 88.2 MB, 811 | 1.24 s (worst 1.29), 19.9 MB, 91 | 0.80 s (worst 0.82), 21.2 MB, 52 |
| DuckDB | one parcel | 2.32 s (worst 2.39), 25.5 MB, 213 | 1.89 s (worst 1.94), 45.3 MB, 133 | 1.28 s (worst 1.46), 52.4 MB, 92 |
| ClickHouse | depot, last hour | 0.66 s (worst 0.74), 8.1 MB, 14 | 0.82 s (worst 0.85), 9.0 MB, 14 | 0.45 s (worst 0.53), 2.2 MB, 11 |
| ClickHouse | depot, an old hour | 0.72 s (worst 0.75), 64.8 MB, 18 | 0.70 s (worst 0.74), 2.0 MB, 14 | 0.44 s (worst 0.50), 2.2 MB, 11 |
| ClickHouse | a day's roll-up | 0.92 s (worst 1.02), 94.4 MB, 22 | 0.67 s (worst 0.79), 6.9 MB, 23 | 0.46 s (worst 0.79), 8.4 MB, 17 |
| ClickHouse | depot, all days | 0.98 s (worst 1.06), 344.0 MB, 57 | 0.75 s (worst 0.86), 69.7 MB, 51 | 0.50 s (worst 0.61), 21.3 MB, 38 |
| ClickHouse | one parcel | 1.00 s (worst 1.01), 343.2 MB, 57 | 1.29 s (worst 1.32), 380.7 MB, 53 | 1.03 s (worst 1.11), 134.8 MB, 102 |
| Spark | depot, last hour | 2.10 s (worst 13.49), 2.7 MB, 8 | 0.88 s (worst 1.17), 4.8 MB, 8 | 0.87 s (worst 0.95), 8.7 MB, 11 |
| Spark | depot, an old hour | 4.99 s (worst 6.02), 163.0 MB, 90 | 1.04 s (worst 1.16), 8.3 MB, 11 | 0.76 s (worst 0.88), 7.6 MB, 11 |
| Spark | a day's roll-up | 3.74 s (worst 4.30), 18.2 MB, 130 | 1.57 s (worst 1.90), 6.1 MB, 28 | 1.48 s (worst 1.49), 51.9 MB, 30 |
| Spark | depot, all days | 13.44 s (worst 15.00), 585.5 MB, 422 | 7.71 s (worst 7.75), 231.7 MB, 174 | 2.09 s (worst 2.10), 90.6 MB, 43 |
| Spark | one parcel | 8.98 s (worst 9.77), 873.6 MB, 224 | 6.08 s (worst 6.31), 361.3 MB, 180 | 11.17 s (worst 15.13), 412.4 MB, 101 |

**The target of 1.5 times the hand-sorted table's time and bytes is met for 8 of the 15,** and in bytes alone for 11. The worst is Spark over all of a depot's days, at 3.7 times.
These are the likely causes, none of them isolated:

- A day is split between files, and each file has a row group of late rows that spans all depots. Only real partitions would mend that.
- A load of a busy table writes a snapshot, and the hand-sorted table is static. That would explain the 0.1 to 0.3 s that most short queries lose.
- ClickHouse reads about as many bytes for one parcel as the whole table has, sorted or not.

### The append's wait

Two clusters ran side by side on the same overloaded machine, three times for 60 s. Each had three nodes, `--store-profile s3` and 1,500 writes/s to one table. Every promise held.

| `sort_by` | p50 in ms | p99 in ms | nodes' CPU for a write, in ms |
| --- | --- | --- | --- |
| off | 68.4, 119.4, 62.7 | 496.1, 1083.4, 105.5 | 0.459, 0.379, 0.453 |
| on | 69.4, 128.7, 62.4 | 502.8, 1406.0, 98.4 | 0.527, 0.432, 0.507 |

The overload decides these waits, so **they do not show that the p99 stays within 5%.**

### Memory

An otherwise idle node with `--memory 1GiB` sorted a file of 134 MiB, once. Its peak size went from 307 MiB, after the loading, to 348 MiB. The copy had 134 MiB too.
