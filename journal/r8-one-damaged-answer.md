# One damaged answer was taken for a damaged object

**Found by** the test of the core under faults, with a store that gives no checksums and flips one bit of one answer.

| case | how it showed | cause |
| --- | --- | --- |
| `engines/one-damaged-answer-ends-a-published-tables-history` | All 7 snapshots that were to stay for a day left the list, and were deleted. | The publication's state was read once. A bad checksum meant "not published". |
| `engines/one-rotten-object-ends-a-published-tables-history` | The same, with one rotten object on the bundled store. | The state had no second copy. |
| `recovery/a-restore-takes-one-damaged-answer-for-a-lost-delete` | With `--accept-loss`, a deleted row came back. | `ReadLog` read once, and gave an empty log for damage. |

## The fix

Five callers had loops of their own, and the rest had none. `internal/store/read.go` now has the rule, and the loops are gone.
`Read` asks up to three times while its parser or the store finds the answer damaged. `ReadTwice` is for bytes that nothing can check, and asks until two answers agree.

For published tables, three tries are not enough:

- **A spare.** Each numbered metadata file carries a sealed copy of the state. That file outlives erasure, so the copy has no bounds of columns, and whoever continues from it makes a new base.
  Earlier releases ignore the member, so it needs no format. A spare that is overdue for erasure is not used.
- **Garbage collection fails for the table** while damage hides what its snapshots need. It used to answer "nothing".
- **A draft that does without a damaged state or manifest** first reads its own new state back, byte for byte, and then the damaged object again. So a spell of damaged answers only fails the round.
- **A base notes its manifest's checksum.** Avro has none here, and a flipped bit in a path gave a file away.
- **A hint above the pointer** no longer drops the chain. Only a metadata file shows that the store is ahead.

| option for a rotten state | why not |
| --- | --- |
| a second object | one more PUT for each publication |
| rebuild it from Iceberg's metadata | that lacks when each base must be erased, and which files only it needs |
| fail until an operator acts | a table would stop being published for an object that can be replaced |

A wrong guess: the read-back first only checked the new state's seal. On `/iceberg` most of that file lies outside the seal, so it passed while every answer was damaged. The Go test caught it.

**Tests:** the three cases, `TestOneDamagedAnswerIsNotADamagedObject`, `TestDamagedAnswersCostNoLastingSnapshot` and `TestThePublishedChainOutlivesAnyOneOfItsRecords`.

**Cost.** A sound object that has a checksum costs no further request. A missing one costs the same as before, and a damaged one up to three GETs. The metadata files of a published table grow by its state.
A second GET goes to: the manifest of a base from an earlier release, a hint that is not the pointer's number, and the rare reads marked "twice" below.

## The other callers of Get

| caller | verdict |
| --- | --- |
| settings log, former names, notes of erased tables, erased ends, `verify`, the mirror's compressed objects | Each read once. Now `Read`. |
| garbage collection: a replay's list of packs, and a pack of a lost record | A flipped name or index gave a pack away. Now twice. Both follow other damage. |
| restore: a replay's list of packs, notes of changes, a publication that is ahead of the table, footers of unlisted files, saved catalogs, an unsigned move of pack stores | Each could report a loss or drop a file. Now twice. |
| restore: `readWhole` | Harmless. If it fails, each part is read by itself. |
| restore: `readRests` | Harmless. Damage, or bytes that match no restored write, make it warn and keep the pack. |
| salvage: is the copy there? `ifBare`; the note of pack stores; `inspect` | Harmless. Damage costs a PUT, a later round or a new base. |
| markers, `LastTrace`, probes with length 0 | Only the name counts, or only the time that a restore prints. |
| the mirror's head, `fetchNear`, an engine's kept statement, `check-store`, `PutChecked` | They fail, or fall back on a checked read. Nothing is given up. |
| a delete's marker, the notes of `load` | They have got checksums, and use `Read` and `ReadTwice`. A note from an earlier release costs three GETs. |
| `loadedColumns`, `fetchOurs` | They believe any body that parses. That is a missing checksum, and not this bug. |
| the mirror's copies of small objects and notes | Not mended. On a store without checksums, a flipped bit is copied. |

**Still open:** on `/iceberg` the state is the metadata file itself, and has no spare. If it rots for good, that chain begins anew. The published chain is not touched by that.
