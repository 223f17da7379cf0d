# Lookups, keyed tables and publishing, three runs each

The [lookups](r5-reads.md) had been timed once, [keyed tables](r5-keyed-tables.md) on an earlier build, and appends beside [publishing](r5-publishing.md) never.
These runs are of `1e6a3764d`, on a 32-core machine of their own, with disks in memory. Each has three nodes of four cores, at S3's latency. The seven workloads took turns, three times over.
No answer was wrong. Waits are in ms, in the order of the runs. Nothing was made faster afterwards.

## Plain lookups

```sh
turntable bench --nodes 3 --node-cores 4 --cloud --store-profile s3 --plain-rate 0 \
  --single-table --rate 5000 --duration 16s --warmup 5s --probes lookup=2000
```

The last column has `--warmup 95s`. Both windows were chosen to miss the store's slow moments. **The nodes had 1 GiB,** which is what `bench` gives them. We had wrongly expected a node's own default.

| | target | no lookups | 0.5 to 2 million rows | 9.5 to 11 million |
| --- | --- | --- | --- | --- |
| lookups, p50 | 10 | | **14.4, 14.6, 14.3** | **121, 360, 494** |
| their p99 | 150 | | 94, 90, 92 | **10,002, 861, 1,391** |
| failed, of 32,000 | | | 0, 0, 0 | **1,499,** 0, 0 |
| all GETs, for each lookup | 2 | | 0.01 in each | 0.93, 0.89, 0.87 |
| writers' p99 | a fifth more | 103, 95, 96 | 99, 98, 98 | **130, 121, 130** |
| the nodes' CPU for a lookup, less that of the first column's writes | twice at ten times the rows | | 0.8, 0.8, 0.7 | **2.9, 3.4, 3.5** |

- **The median was 9.9 ms, and is 14.** Since `132c22dcf` a table is in one call to the catalog at a time, so a lookup waits for the call under way and then for its own.
  That [keeps the catalog's load bounded](r5-catalog-load.md). Half a call and the pause between rounds would explain most of the difference, but we did not time that commit alone.
- **Nodes of 1 GiB miss the targets at 10 million rows.** Their row caches hold under 4 million, and the last minute's parcels are 6 million. A miss keeps one of a node's 32 places for reads through its GET,
  so at 670 lookups a second those are probably all taken, and lookups queue. The earlier single run had 63 and 404 ms. We don't know why that was better, nor why the first run's lookups timed out.
- The writers' p99 there is 27 to 36% above the first column's. That column has the smaller table, so some of the rise may be compaction's.
- 100 million rows were not run.

## Ten million keys

`go test ./test/keyed -run xxx -bench Keys -benchtime 1x -phase 8s`, with and without `-plain`. Its nodes have 4 GiB, and take 50,000 changed rows a second.

| | target | plain | keyed |
| --- | --- | --- | --- |
| writes alone, p99 | within 5% | 211, 225, 250 | 87, 85, 90 |
| their p99 beside lookups | within 5% | 91, 90, 91 | **120,** 91, 92 |
| 2,000 lookups a second, p50 | 10 | **15.9, 16.2, 15.9** | **17.7, 18.1, 17.6** |
| their p99 | 150 | 108, 102, 106 | **581,** 133, 124 |
| p99 in the 8 s before, at half that rate and with cold caches | | 223, 383, 338 | 581, 880, 497 |
| the slowest of three Iceberg loads, s | 1.5 | 0.36, 0.63, 0.57 | **1.69, 1.73, 1.75** |
| the quickest | | 0.15, 0.14, 0.16 | 1.33, **1.66,** 1.42 |
| a scan under changes, s | twice | 5.7, 7.4, 6.8 | 6.9, 9.9, 8.6 |
| the same just after all keys were loaded | twice | 5.3, 6.4, 5.7 | 10.4, **17.0, 13.5** |

- These phases begin whenever the one before ends, so the store's slow moment falls into different ones. That is the likely cause of the plain table's first line, and of the first keyed run's 120 and 581. The first line therefore shows nothing about the 5%.
- A key adds 2 ms to a lookup's median. The rest of that miss is the plain table's.
- A load reads all 10 million keys, then encodes position deletes, and then stores them, one after the other. To be much quicker it would need an index of keys, or deletes that later loads can reuse. Neither is a small change.
- Just after a load millions of rows are unsettled, and the keys are probably read once for each share.

## Appends beside publishing

The same `bench`, with its default load of 3,000 writes a second to 400 tables, and no lookups. Epochs were 2 s on both sides, so that the four hot tables could have `turntable publish --every 4s --keep 1h`.

| | off | on |
| --- | --- | --- |
| p99 of the hottest table | 91.4, 93.2, 93.4 | 91.2, 93.2, 90.4 |
| p99 of all tables | 91.0, 93.8, 92.5 | 91.0, 93.1, 92.9 |
| the longest wait | 105, 109, 137 | 105, 147, 147 |
| PUTs a second | 372, 366, 378 | 398, 395, 391 |

So the p99 is within 5%. The target also asks for sorted files, which were not built.
