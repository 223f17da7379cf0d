# The newest rows come from the holder, and DuckDB's scan

**Problem.** After half an hour of the Harrowgate load on one quiet machine, DuckDB scanned the hottest table in 2.76 times what it took on one ideal file, where the target is 2.
Its own log of requests showed why. Of 0.87 s, the load took 0.37, and the load's longest step was fetching the tail: a couple of hundred GETs, and the slowest counts.
And it made 281 requests in all, because every second row group was a small remainder.

| option | |
| --- | --- |
| Send the load to the table's holder, which has the tail in memory | It would also end the races between publishers. But merging and metadata would land on the busiest nodes. Judged, not built. |
| Hedge the metadata's PUTs | Worked out at about 25 ms. Not built. |
| **Borrow the tail's files from the holder** | Chosen. It costs the holder a copy from memory, and helps every read. |
| **Upload the tail's copies beside the metadata** | Also chosen: one wave of PUTs instead of two. |
| **Let a remainder join the next full row group** | Also chosen. Those rows are encoded once more, and a merge holds up to 15 MiB of rows instead of 12. |

Borrowing changes nothing about what is read. The catalog names the files and their checksums, and what the holder doesn't supply within 20 ms comes from the store.

48 nodes with cloud latency, in ms. The short runs alternate, and the first two before and the first after were on a busy host.

| | before (`3528ba0`) | after (`c820867`; the long run `2f2dc86`) |
| --- | --- | --- |
| reading a write back on another node, p99, in 20 s | 154, 154, 113 | 20, 19, 32 |
| the same over 33 minutes | 127 | 17 |
| an Iceberg load, p50, in 20 s | 451, 407, 363 | 215, 190, 184 |
| the same over 33 minutes, p50 and p99 | 361, 631 | 189, 426 |
| one parcel over 33 minutes, p99 | 273 | 248 |
| DuckDB's scan under load, s | 0.84 to 0.94, of 11.1 million rows | 0.58 to 0.79, of 12.1 million |
| its ratio to one ideal file: median, and worst | 2.76, 3.12 | **1.79, 1.97** |
| the same with DuckDB on 8 cores | 2.06, 2.33 | 1.49, **2.25** |

Part of the better ratio is luck: the ideal file took 0.35 to 0.44 s the second time, and 0.28 to 0.45 the first. The second scans were made a few minutes after their long run had ended, with the load started again.

**What went wrong.** At first every node borrowed. Two fault tests, which damage the store and demand that a read on another node fails, then got the right rows instead.
We left the tests alone. Borrowing gains nothing where the store is as quick as a peer, so a node now borrows only once its own uploads have shown the store to be slow. The price: a node that takes no writes never borrows.
An independent review also found that the 20 ms were paid for every few hundred writes of a tail, so a late holder is now left alone for a second.
