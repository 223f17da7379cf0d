# A restore forgets the names of the writes that it gives up

**Who found it.** A stress test lost a region whose bucket was copied object by object, with a median lag of 3 s. After `restore --accept-loss` and a repeat of every write, 2,179 of 119,798 had got `"duplicate": true` and had no rows.
The restore had also said to send the last 11 s again, while 588 lost writes were older.

**The cause.** A restore forgot only the names of the tail's lost writes. Those of a lost data file were in the history and in the runs of the dedup index, and stayed. It also gave such a file up while its packs were there.

**The rule** is now that a name is in the dedup index just if its rows are in the table, or were deleted. That has two directions, and a lagging copy breaks both.

| the copy lacks | without the rule | now |
| --- | --- | --- |
| a data file, and has its packs | rows lost, names kept | the file is made again from the packs, which the log, a backup or a pack's own index leads to |
| a data file and some packs | the same | those writes get other names, in the history and in the runs |
| a manifest, and has the next | rows kept, names lost, so repeats double | its segments are made again from the version log |
| that, and a part of the log | the same | the table goes back to the last state that has its names |

**Options.**

- *Always fall back to the newest whole state,* as the stress test proposed. It needs no surgery on the index. But a cold table keeps old manifests for months, so one lost file would take all later versions, deletes included.
  It is kept only for lost names, and only as far back as a hole in the log, from which on everything is sent again anyway.
- *A list of lost versions in the manifest,* which lookups pass over. Nodes of format 6 would not heed it, a version can be half lost, and a stream's end would still be wrong.
- *Rewriting the segments,* which was built. Nothing new is stored, and no reader changes. Runs are edited and not made from the history, because retention trims the history under a producers' run.

**A wrong turn.** The first version preferred any state with all its names among those that reach equally far. `TestARestoreThatWasCutShortHasGivenUpNothing` showed that this gave up rows of sound data files for the sake of their names, whenever their packs had been collected. Making the segments again from the log costs neither.

**What can't be forgotten.** A run has only hashes, and its spans can't be made from those. So if the history is lost too, the entries get random digests, and a repeat gets 422, which is true.
The reverse has a limit too. One copy lacked a manifest for good, while garbage collection had already taken the log of its time. Its rows were kept without their names, the restore said so, and sending them again doubled them. That takes a lag of minutes.
A Kafka batch before one that survived is refused, since landing it would break its partition's order and move the stream's end back.

**The time to send again** was the newest marker's, less 10 s. It is now the earliest of that, a version from the last part of the log before its first hole, and each loss's own time.
A table that ends early counts from the hole and not from its last version, or one quiet table would take the time back by days. If the time is further back than keys are remembered, none is given, because following it would double writes.

**Shown by** `a-lost-region-costs-no-write-that-is-sent-again`. It makes six copies of one run with random lags, sends again only from the printed time, and counts each write by key, by sequence and by stream.
In its first run the copies lacked 14 to 136 of 877 writes. Each was then there once, but for 3 to 36 Kafka batches that were refused for the reason above.

**A second test** found three more faults, and each has a case.

| the store loses | what the advice then did | now |
| --- | --- | --- |
| only the tombstones of a keyed table's delete | They counted as the delete's rows, so its name was forgotten. Its repeat ran anew, and took the key's next row. | Tombstones are never a reason to forget a name. |
| the pack of a deleted write that had had no checkpoint | The write landed again, and the delete was a duplicate. | The tail follows the same rule as a data file. Both read a large delete's ids, and judge an engine's commit as a whole. |
| a recent manifest and its log | The printed time covered writes without names, which doubled. | No time is given, unless the history begins before it. |

Ten random copies with three nodes, a keyed table, deletes and expiries, each followed by a second restore, showed nothing else. Nor did filled columns, pack stores or a trimmed history, one run each.
