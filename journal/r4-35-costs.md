# What the fixes cost

Each bug's entry has its own cost. This one has the sum on the write path, and the costs that a user is most likely to notice.

## The write path

48 nodes took the Harrowgate load on an otherwise idle 32-core machine. The two builds ran in turn, three times each, with
`turntable bench --nodes 48 --cloud --duration 30s --warmup 10s`, and again with `--store-profile s3`. The waits are in milliseconds, and each run's is given.

| | `08d015a` | `46575bf` |
| --- | --- | --- |
| cloud latency, median | 40, 41, 40 | 67, 65, 79 † |
| its p99 on the hottest table | 64, 65, 61 | 96, 93, 282 † |
| its p99 over all tables | 64, 65, 61 | 98, 95, 280 † |
| S3 latency, median | 75, 73, 73 | 133, 132, 134 † |
| its p99 on the hottest table | 111, 158, 104 | 227, 209, 264 † |
| its p99 over all tables | 113, 148, 106 | 230, 215, 263 † |
| CPU seconds of the whole machine, for both runs | 658, 659, 630 | 762, 715, 762 † |

† The host kept this pair of runs waiting for a CPU for 179 s in all, and the others for 1 to 8 s.

S3 latency has one slow moment a minute, so runs of 30 s give it twice its weight, and their p99 is high and unsteady. Outside that moment, the p99 of five seconds went from about 97 ms to about 165.

Nearly all of this is the [stamp](r4-30-catalog-rolled-back-by-a-moment.md), a second wait for the store, which `--trust-catalog` does without.
Just before the stamps, at `cced6ee`, three runs of 55 s with S3 latency gave these:

| | `08d015a` | `cced6ee` |
| --- | --- | --- |
| p99 on the hottest table | 109, 102, 107 | 112, 105, 109 |
| p99 over all tables | 110, 103, 106 | 113, 107, 110 |
| p99 on the cold half | 112, 102, 105 | 119, 112, 113 |
| calls to the catalog for a write, and its CPU | 0.18; 0.72 ms | 0.24; 0.83 ms |
| PUTs for a write | 0.084 | 0.084 |

Later, `2ad277b8` was timed in the same way, with cloud latency only:

| | `08d015a` | `2ad277b8` |
| --- | --- | --- |
| median | 40, 40, 40 | 65, 65, 67 |
| p99 on the hottest table | 65, 62, 63 | 94, 91, 94 |
| p99 over all tables | 65, 62, 62 | 96, 93, 96 |
| calls to the catalog for a write | 0.20 | 0.28 |
| PUTs for a write | 0.086 | 0.086 |

It took 12% more CPU.

A client's write under a name that its caller chose now takes [one more round trip](r4-29-former-table-swallowed-a-new-write.md), which `turntable bench` does not make.
`load` makes it for each piece. It reads the catalog, and mostly waits for a stamp as well, which takes another read and a pack.
These are rough medians in ms, from two runs on a busy machine, with three nodes, one table, a store 25 ms away and a catalog 2 ms away:

| writers | a name that the client makes up | a name that the caller chose |
| --- | --- | --- |
| 1 | 65, 65 | 114, 115 |
| 16 | 55, 62 | 74, 81 |

`ad761a69` also has [the version log](r4-30-lost-catalog-costs-the-last-writes.md). These are runs of 55 s with S3 latency, after 5 s of warm-up:

| | `08d015a` | `ad761a69` |
| --- | --- | --- |
| median | 73, 73, 73 | 132, 145 ‡, 134 |
| p99 on the hottest table | 103, 98, 100 | 168, 317 ‡, 178 |
| p99 over all tables | 101, 98, 100 | 170, 313 ‡, 176 |
| PUTs for a write, and the bytes uploaded | 0.084; 5,130 | 0.082 to 0.085; 6,780 |
| calls to the catalog for a write, and their bytes | 0.19; 520 | 0.24 to 0.26; 1,170 to 1,250 |
| CPU seconds of the whole machine | 473, 430, 458 | 533, 601 ‡, 576 |
| the bill for a month | $3,810 to $3,820 | $3,860 to $3,960 |

‡ The host kept this run waiting for a CPU for 269 s in all, and the others for 1 to 9 s.

`4558cb9c` is the last commit that was timed. Of the later ones, only [that for a crowded machine](r4-34-crowded-node-stayed-on-one-core.md) can bear on writes. These are runs of 30 s with cloud latency, after 10 s of warm-up:

| | `08d015a` | `4558cb9c` |
| --- | --- | --- |
| median | 42, 40, 40 | 68, 66, 66 |
| p99 on the hottest table | 64, 61, 63 | 96, 97, 92 |
| p99 over all tables | 65, 62, 63 | 98, 98, 95 |
| calls to the catalog for a write | 0.19 to 0.20 | 0.27 to 0.28 |
| CPU seconds of the whole machine | 357, 340, 336 | 425, 408, 419 |
| the bill for a month | $3,860 to $3,870 | $3,980 to $3,990 |

The highest load, the stall at a failure, pack stores and budgets were not measured again. Nor was the wait that later fixes added to [reads of fresh rows](r4-30-readers-saw-unstamped-versions.md), which is one more pack,
or to [uploads to a store that is neither the bundled one nor Amazon's](r4-30-store-restart-went-unseen.md).

The [version log](r4-30-lost-catalog-costs-the-last-writes.md) adds no request, but about 0.8 KB of upload and 0.5 KB from the catalog to each write.

## Availability

- A write that has landed gets 504 if no stamp can be stored for 10 s. A revocation does if its note can't be.
- While the store is down, reads of what changed just before get 503, and new tables, tokens, drops and Kafka producers' ids get 504.
- A node that has lost the catalog for 3 s serves nothing until it has compared the catalog with the store.
- Writes are refused once the catalog is three quarters full.
- A large delete can hold its table's appends for up to 8 s.
- Spark gets [conflicts](r4-31-what-is-left.md#conflicts) where it could have lost or doubled rows, and time travel by timestamp mostly [fails on a busy table](r4-31-time-travel.md) where it could have given other rows.
- After a column is added or widened in a large table, PyIceberg [waits for its files to be rewritten](r4-31-pyiceberg-filters.md), and so does DuckDB for a float.
- kafkajs gets one leader for a topic, and a node that joins holds producers without idempotence for about 2 s.
- A restore that would lose something needs `--accept-loss`, and a node with other settings `--change-settings`. Unknown parameters get 400.
- `load` takes 0.38 s for a file of one row, and a copy of a loaded file needs `--same-file` or `--as`.

## Formats

Keys are kept 2.4 times as long. [Upgrading](../docs/operating.md#upgrading) lists what has changed in the stored forms and the protocols.
