# A room for recovery

**The problem.** The folders showed a write and a read, but hid recovery. It was 13,071 of the 18,619 lines in `maintain/`, whose name promises checkpoints and garbage collection.
`store/packs` sat below the narrow client for S3, and imported the catalog, the commit machine and `rollback`.

`4d003467` moves seven packages to `recovery/`, and changes only paths: `backup`, `rollback`, `replay`, `verify`, `settingslog`, `mirror` and `packs`.
Now `store/` imports only `sys/`, and no product code in `write/`, `read/`, `catalog/` or `maintain/` imports `recovery/`.

## Options

| option | verdict |
| --- | --- |
| Leave `packs` in `store/`, and give it hooks in place of its three imports | It reads markers, replays a catalog and parses convoys, so it is no part of a client for S3. Hooks would only have hidden that. |
| **Move `packs` whole** | Chosen. It is how writes survive the loss of a zone's store. |
| Move `versionlog` too | A write waits for it, so `write/` and `recovery/` would import each other. It stays, and its readers are in `recovery/`. |
| Move the catalog's part, such as `restore.go` and `rewind.go` | They are transactions on keys that only `catalog` knows. The keys would have had to be exported. |
| Move the rest of `maintain/` that serves a restore, such as `salvage.go` and `unlogged.go` | They are rules of checkpoints and of garbage collection, and share their state. That would be a rewrite, and not a move. |

The queue gives a job without a line in `times.txt` its parent folder's figures. So the move alone would have changed what is booked for `mirror` and `replay`, and they now have lines with the figures that they had inherited.

## Lines

These are whole Go files in `internal/`, without the generated ones. "Before" is `7042e6f7`. "After" is `fe7790d2`, which also has an unrelated fix in `server/`.

| folder | product at 4b71e2c3 | before | after | tests at 4b71e2c3 | before | after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `bench/` | 6,452 | 11,520 | 11,518 | 1,197 | 1,862 | 1,862 |
| `catalog/` | 8,386 | 11,618 | 11,604 | 2,618 | 3,891 | 3,889 |
| `cli/` | 8,564 | 9,531 | 9,531 | 1,198 | 1,502 | 1,502 |
| `cluster/` | 3,767 | 4,136 | 4,136 | 1,601 | 1,747 | 1,747 |
| `format/` | 21,313 | 22,568 | 22,568 | 6,812 | 7,334 | 7,334 |
| `local/` | 7,926 | 8,196 | 8,196 | 3,108 | 3,201 | 3,201 |
| `maintain/` | 13,981 | 18,619 | 5,548 | 9,919 | 11,039 | 4,610 |
| `read/` | 10,120 | 13,589 | 13,589 | 2,759 | 4,743 | 4,743 |
| `recovery/` |  |  | 15,964 |  |  | 7,629 |
| `server/` | 28,867 | 31,066 | 31,077 | 10,713 | 11,427 | 11,479 |
| `store/` | 5,928 | 6,541 | 3,899 | 2,566 | 3,037 | 1,871 |
| `sys/` | 2,156 | 2,634 | 2,650 | 839 | 1,076 | 1,076 |
| `table/` | 6,448 | 7,180 | 7,169 | 1,160 | 1,262 | 1,262 |
| `write/` | 14,330 | 17,674 | 17,409 | 8,880 | 10,149 | 10,116 |
| **all** | 138,238 | 164,872 | 164,858 | 53,370 | 62,270 | 62,321 |

The Go and Python in `test/` went from 90,601 lines to 102,898, and then to 102,775.

**The product has grown by a fifth in this round.** It gained 228 files and lost 21. The review at `4b71e2c3` hoped to remove about 4,000 lines, mostly by making the packs the only log.
That was not built, so lanes, the version log, stamps and notes are all still there.

## Kinds of stored object

| kinds | at 4b71e2c3 | before and after | what is new |
| --- | ---: | ---: | --- |
| in a cluster's bucket | 41 | 43 | a removal's tombstones, in `parts/`; an erased table's `.ends` |
| only in a mirror's bucket | 0 | 6 | `mirror-head`, `mirror-open`, and a cut's index, bundles, tokens and notes |
| in the catalog | 49 | 52 | `versions/`, `group-folded/` and `landed-serial/` |

The 41 are the rows of the tables of objects in `docs/reference/storage.md` at `4b71e2c3`. The catalog's are the names directly under `/turntable/`. One of them, `setting/`, has also gained `grave-key-lost`. No kind has gone.

## What could be deleted

I expected hundreds of lines that this round had replaced. There were about 25 in the product, since each replacement had already deleted its own: [formats 4 and 5](r7-run-only-at-format-6.md), Debezium's guesses, Iceberg's changelogs and the readers' polls.

| search | found |
| --- | --- |
| `deadcode -test ./...` | Nothing. It keeps every method that reflection could reach. |
| the type checker's uses of each name and field, metrics and options included | Three methods, a constant and two fields, now deleted. Only a test called one of them, `Client.Roots`. |
| Python in `test/cases/parts` that nothing imports | Three files, with 123 lines. No case had ever used them. |
| runs of six lines that this round wrote again | Mostly imports, generated code and lists of errors. Three copies of `sleep` are now `duration.Sleep`. Those in `maintain` and `bench/fault` return something else, and stay. |
| conditions on formats below 7 | None went. They read old data, restore an old backup, or run in the migration of a stopped cluster, but for a few that would save a line each. |

A few exported helpers and options serve only tests, such as `Batch.AppendNDJSON` and `Query.WithVersion`. They stay, since many tests would have to change.
The tests that have gone since `4b71e2c3` are [listed apart](changed-tests/r7-tests-that-have-gone.md).
