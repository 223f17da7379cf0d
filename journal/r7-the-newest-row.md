# "Where is my parcel" needed a keyed table

**The problem.** A keyed table needs a second write, holds 50 million keys, and can't have a bad deploy undone by a delete. Lookups in an ordinary table were quick already, but gave every scan.

| option | verdict |
| --- | --- |
| Find the winners' ids, and read again | The least code. But rows that no cache holds are fetched twice, which is a second wait for the store. |
| Read backwards, and stop at the first row | It is right only without `by`, and every reader and cache goes forwards. |
| **One pass that keeps the leading rows** | Chosen. A condition's sorted values number the leaders, so there is no map. Beyond 1 MiB it keeps only ids, and reads again. |

`BenchmarkNewest` has 400,000 rows in ten files, and a store without latency. These are ms of CPU in three runs of 100 lookups, on a machine whose load average was over 100 on 32 cores.

| lookup | plain, no cache | newest | plain, 256 MiB | newest |
| --- | --- | --- | --- | --- |
| a parcel of one scan | 2.0, 1.9, 2.0 | 1.9, 2.4, 2.5 | 1.6, 0.45, 0.48 | 0.46, 0.46, 0.39 |
| a parcel of ten | 14.0, 11.9, 13.3 | 13.9, 12.9, 15.4 | 13.9, 3.7, 3.5 | 3.8, 3.7, 3.5 |
| 200 parcels of ten | 54, 54, 52 | 52, 52, 47 | 49, 51, 51 | 51, 49, 44 |
| a parcel of 10,000 | 23, 23, 20 | 19, 19, 16 | 22, 21, 17 | 16, 17, 19 |

The first plain run with a cache includes making the index. Without a cache a small lookup costs up to a quarter more, probably because the page of row ids is decoded too.
The first version decoded `newest` and `by` a second time beside the columns that were asked for, and took 13 to 57% longer than a plain lookup in seven of these eight cases, by the wall clock.

On one node with a million rows, half of the requests being of each kind, the medians over HTTP were 9.0, 11.5 and 10.4 ms plain, and 10.0, 12.1 and 10.7 ms for the newest of ten scans. With a thousand rows both took 2.5 to 2.8 ms.

**A resumed read** must choose among all rows, and only then leave out those before `from_row`. It also needs the whole version: with its winner erased, a loser would come as the next row.
