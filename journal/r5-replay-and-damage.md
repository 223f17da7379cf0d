# What a replay does about damage, a full store and old keys

[Lanes](r5-lanes.md) left four ways in which a replay could lose or misplace a write. All were found by reading the code.

## A damaged pack or table

A replay passed over both with a line in the log. If the catalog had gone back too, acknowledged writes were gone, and their versions went to others.

A node can't tell a catalog that has gone back by a moment from one whose nodes crashed before a swap. So it can only ask whether the damage hides a convoy that *may* have been foreseen.
The difficulty is that only a pack's index says which tables it has, and the bundled store refuses a whole small object for one bad bit.

| option | why not, or why |
| --- | --- |
| Refuse to start after any damage | One rotten pack, long since landed, would stop all tables after any crash. |
| See whether the catalog's records cover all of the pack's rows | Only the index says where the rows begin. Hedged copies, repeats and trimmed records all look like losses. |
| A second index at the pack's end | It doubles a large part of each pack, and fails with the first if the object is unreadable. |
| Each pack lists the convoys of the one before | It would work under load, and costs no byte in the catalog. But the last pack has no successor, and that is the one in question. Not built. |
| **The pack's name lists each table's last convoy** | Chosen. A listing survives any damage to the object, and the answer is exact. |

Each record repeats its pack's name, so a full list would grow the catalog with the square of a pack's tables. The *tag* therefore names at most three tables, in about ten bytes each, and is otherwise one byte.
That fits the risk: a replay reads 90 s of packs on a quiet cluster, and only a second or two on a busy one. The tag also shows a pack whose first bytes are damaged, which used to pass for one without convoys.

The rules, in `rollback/damage.go`:

- Damage does not count if the catalog has passed those convoys, or a sound copy has them.
- A pack that is no longer listed is not damaged, and nor is one while a pack store that may have a sound copy gives no answer. The replay then waits.
- Nor does damage count if their lane ended before the present history, or if the view is empty, as after a clean stop. No forgotten swap can have foreseen them.
- Otherwise the replay lands what it can, and *withholds* the table. That is one key beside its root, which makes the table unreadable, like one whose root is damaged.
  So reads, writes, `backup`, garbage collection and `restore` needed no new rule, and the restore names the loss. An empty object under the table's prefix tells a restore that has lost the catalog too.
- The same goes for a table whose records, manifest or names can't be read, and for a pointer whose object is lost. That last one used to end a replay, or a restore's, in silence.
- If the tag names no tables, the node refuses the catalog and changes nothing. To withhold all tables would be no kinder, and could not be undone by putting the pack back. [That has changed.](#a-pack-of-many-tables)

We did not let a withheld table come back by itself once it is mended. Its packs would have to outlive their epochs, and a swap would have to ignore that.

Two more faults turned up. With pack stores, a damaged pack failed `replay.Secure` for ever, so no node started. And a table with an unreadable root and a foreseen version failed `saveTail`, which stopped the deletion of all packs.

### What can't be known

Take two runs. In the first, a write is uploaded, swapped and acknowledged. Then all nodes crash, and the catalog goes back to before the swap. In the second, the nodes crash after the upload.
Nodes keep nothing, and the acknowledgment waited for only that one PUT. So both runs leave the same catalog and the same store, and still do if the pack is then damaged.

- **If the pack is damaged,** a node must stop the table in the first run, and so it does in the second, where the catalog has lost nothing.
- **If the pack has vanished,** both equal a third run in which the write was never sent, and there the node must go on. Only a second wait for the store could leave another trace.
  Hedged copies and pack stores make this rarer. The case `a-pack-vanishes-with-the-catalogs-last-moment` is expected to fail.

### A pack of many tables

Under load nearly every pack has more than three tables, so one damaged pack stopped the whole cluster.

| option | why not, or why |
| --- | --- |
| List all ids. | About two bytes a table in each record: 400 for a pack of 200 tables. |
| A filter of tables and convoys | It would spare the tables that have passed the pack. But void convoys make "the next convoy" a range, and each further test adds false hits. Not built. |
| **113 bits, one for each remainder of a table's id** | Chosen. Its 24 bytes are no more than a tag of three tables can take. |

All tables whose bit is set are withheld, even those that have passed the pack. By arithmetic, a pack of 10 tables stops 9% of all tables, and one of 100 stops 59%. With fewer than 114 ids it stops only its own.

Putting the pack back used to mend a refused cluster, and never a withheld table. Now the replay's note lists the packs that the table needs, and a restore that can read them all names no loss.
The note lists the sound ones too, since garbage collection goes on. Before, a restore without the catalog was content once it had the first missing version, and would have missed the later ones.
The price is that an operator who finds the damaged pack an hour later must find those too.

## A rotten copy hid a sound one

`replay.Next` now reads the rows of each convoy that has several copies, and takes one that is sound. A restore keeps all copies until then. A convoy with one copy costs no read.
If its rows are rotten it lands all the same, and reads of them fail, as they would have without a replay.

## A store too full for the version log

Garbage collection waits for the log before it deletes packs, but on a full store it went on without it. A restore starts a replay from a table's last logged record, so it could lose that record or the convoys after it.

To wait for good is no answer, since the log may need the room. So it now finds the tables that have foreseen writes which the log lacks, and spares only what those need (`maintain/unlogged.go`):

| the log has | what is spared |
| --- | --- |
| the first record of the table's tail | the packs from that tail's epochs on |
| less, so that a checkpoint may be ahead of the log | all packs, and that table's own garbage, since the replay would start from an earlier manifest |

The garbage of other tables goes as before, and so do erased tables. A store that has no other garbage stays full until you drop a table or give it room.
We also thought of giving each manifest its head's cursor, or of letting no checkpoint pass the log. The first still needs the packs of pointers. The second would stop the checkpoints that empty a crowded catalog.

## A key that is about to be forgotten

A refusal for a key is final only while the table remembers that key. A checkpoint may forget it 41 minutes after it landed, and a table at rest may get that checkpoint at any later moment.
A replay could then land the refused write from its pack. So could a relay that reaches another holder late, with no replay at all.

| option | why not, or why |
| --- | --- |
| Treat so old a key as free | A table at rest would double a late repeat that it recognizes now, as after a long outage. |
| Answer every such repeat with 504 | That repeat would get 504 for as long as the table rests. |
| Keep forgotten runs for some more epochs | It needs a new list in manifests, a rule for holders with older names, and 504 for some minutes after each such checkpoint. |
| Make a version that passes the convoy | A version without writes is a new kind, and a write that its origin forwards has no cursor. |
| **Answer 504 `key_forgotten` in place of 422** | Chosen, for keys that may be forgotten within twelve epochs (`commit/lapse.go`). No write that was refused can then land. |

A repeat with the same body is still called a duplicate, which is true, and a replay may still land it. That breaks no promise: the same request a moment later would land too, since keys are promised for 15 minutes.

## What a second reading found

- **`pack-stores move` closed the epochs of packs that no one had replayed.** After a crash and a catalog that went back by a moment, that lost acknowledged writes in silence.
  We first made the move refuse. But a move after a plain crash under load is documented, and would always be refused. So it now replays first, if any convoy may have been told.
- **A crowded catalog's checkpoint could be replayed over other versions.** It archives versions without awaiting their stamps, and a replay may give those numbers to other writes. Such a checkpoint no longer rides in a lane.
- **A restore's replay kept the names from before a replayed checkpoint.** It so refused a key that the holder had rightly forgotten and admitted. It now follows that checkpoint's names.
- **Two false alarms of `restore`.** The independent check found that it took a salvaged write for a lost one once a checkpoint had archived that. It now looks in the log's records too.
  And our own tag hid from it that two packs were copies, since it compared their names up to the last hyphen.
- **A holder that slept through a restore logged its last anchors late,** where the restore had replayed convoys. A second restore then saw two histories, and asked for `--accept-loss`.
  If the table had had no version since, it could even keep the late one for being longer. It now drops what was logged from a restore's first replayed version on, unless a restore has given something up.

## The simulator's view and epoch

`go-back` now chooses among all moments since the last stamp and the last garbage collection, each with its view and its epoch. If no pack shows a later epoch, both go back, and incarnations are given out again.
Otherwise it stands for a restore, which replays by the old epoch or by none. `TestSeedsWithAViewAndAnEpochThatGoBack` has a node join or the epoch move just before each rollback.

It found no fault in 7,500 runs of the two sweeps, of which the new one forgot 634 joins and 6,269 epochs. A planted bug that lets a write ride before its origin's join is stamped was caught within six seeds.
No node sleeps through the simulator's rollback, and the groups' heads keep their tickets. The claim and the sleepers are tested only on real processes.

## The tests

| fault | tests |
| --- | --- |
| damage | `TestADamagedPackStopsOnlyTheTablesThatMayLackItsWrites` and the others in `rollback/damage_test.go`; the cases `a-replay-passes-over-a-damaged-pack` and `holds-a-damaged-pack-stops-no-sound-catalog` |
| a pack of many tables, or one that is back | `TestADamagedPackOfManyTablesStopsOnlyThose`; the case `a-restore-sees-a-loss-after-the-pack-is-back` |
| `Secure` and `saveTail` | `TestADamagedPackKeepsNoOtherFromBeingSecured`, `TestAnUnreadableTableWithAForeseenVersionKeepsNoOtherPack` |
| copies | `TestACopyWithRottenRowsHidesNoSoundOne`, `TestARestoreTakesTheCopyOfAConvoyWhoseRowsAreSound`, and the first of those cases |
| full store | `TestAFullStoreKeepsWhatAnUnloggedWriteNeeds`; the case `a-full-store-loses-what-a-replay-needs` |
| the second reading | the case `a-move-of-packs-skips-the-replay`, `TestACheckpointOfUnstampedVersionsStaysOutOfTheLanes`, `TestARestoresReplayForgetsTheKeysThatAReplayedCheckpointHasForgotten` |
| old keys | `TestAWriteIsNotRefusedForAKeyThatMayBeForgottenWhileItCanLand` |

## A restore landed a checkpoint twice

After a keyed history (seed 10215), `verify` found one name in two versions, both checkpoints. The judge skips a checkpoint's lookup, since its base shows whether it has landed. But a restore's replay rewrites the base.
So that replay now looks the name up first (`TestAReplayDoesNotLandACheckpointWhoseNameIsArchived`). Excusing checkpoints in `verify` would only have hidden it. No row was wrong.
