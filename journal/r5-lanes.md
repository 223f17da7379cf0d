# Lanes: a write waits for the store once

## The problem

A write waited for two PUTs in a row: its pack, and after its swap a pack with a stamp and the version's record. The second is what lets
an acknowledged write outlive the catalog. It took p99 on S3 latency from 101 ms to 174.

## The design

The pack says what the holder is going to do. If the holder then does just that, the store has all that is needed to make the version again, and no stamp is awaited.

| word | meaning |
| --- | --- |
| lane | One uploader's right to order the writes of one group. Its id is the catalog's revision at which it was opened, with the epoch of the last restore. |
| convoy | One table's writes in one block of a lane. Each table's are numbered from 1. ("Batch" already means one write's rows.) |
| cursor | In each version's record: the group's lane, the last convoy that the table has passed, and the epoch. |
| foreseen | Said of a version that is exactly the convoy after its parent's cursor. |
| anchor | Any other version. A foreseen version's record names the revision of the last anchor before it. |
| replay | Landing each table's next convoy, for as long as the store has it and the judge admits all of it. |

1. **Open first, use later.** An uploader opens a lane by writing the group's lane key. It numbers no convoy until a stamp of that revision, with a version log
   that has no gaps, is stored, and confirmed in the same history. A new history ends all lanes. Every swap compares the lane key, so no version is foreseen in a former lane.
2. **Packs describe their writes.** An origin numbers and names an attempt before the upload. Only the first uploader that it asks gets the description.
   That one puts it into a convoy only if the origin's join is stamped, or a rollback could give its incarnation out again.
3. **The uploader relays each durable convoy to the holder.** So a slow origin holds up no convoy. Each origin still forwards its own write too.
   A checkpoint or a large write is stored first, and then rides as a *pointer*: a convoy of one entry and no rows. That takes one more pack, so only a busy node does it.
4. **All or nothing.** The holder judges as before. Admitted writes that make up the next whole convoy become a foreseen version, with the convoy's time. The rest become one anchor.
   It waits for a missing convoy about as long as a PUT takes, and then passes it.
5. **An answer waits for the stamp of the table's anchor,** which is nearly always stored long since. So does a final refusal of a write that has reached a lane, and its reason must be
   one that no later change undoes. A timeout, a fence or a closed epoch makes such a write `unknown`. It is `not_written` only if its uploader says that it left the write out, or that the store turned down all its packs.
6. **The next convoy** of a table is number 1 of the newest lane above its cursor's, if the store has one, and otherwise the next in the cursor's lane.
   A replay stops at the first convoy that is missing, whose epoch had closed, or of which the judge refuses any write.
7. **Whoever begins a history replays first.** It claims all turns through a key in the catalog, under a new incarnation. Members acknowledge there or are fenced, and the key bars all their other transactions.
   Replayed versions are anchors, since a late PUT could make a second replay choose otherwise. Another node takes over a replay that has stopped. `restore` replays after it has read the version log.
   With pack stores one copy of a pack counts, and gets a second before it lands.
8. **A foreseen version's pack is recent:** the swap is refused if the catalog has made a swap more than `table.ReplayReach` revisions after the pack's name. So a start reads only the last seconds of packs.
   The claim pins that reach, since the replay's own swaps move it.
9. **The parent must be in the store.** The log does not keep a table's first root, or the checkpoint of a table at rest. Those are stored by themselves, and a key in the catalog says so. Without that key the next version is an anchor.
   Garbage collection deletes packs only once the version log has caught up, and a marker shows that their epoch has closed.
10. **Holders still ask for stamps,** a moment later and with no one waiting. They keep the version log close behind, and tell a lost pack from an old store.

### Why nothing that was told is lost

Take a version that a client was told of. Its anchor is logged, so either the catalog has the anchor, or the guard refuses the catalog and a restore brings it back.
Each later version up to ours is one whole convoy, which was durable before its swap. A replay picks the same convoy: a newer lane could only outrank it if that lane had been used,
and by rule 1 our version is then in the log. The replay admits the convoy because the holder did: it makes the same checks or fewer, against the same names or fewer.
Whatever a replay adds beyond that was answered `unknown`, or not at all.

### What differs from the study

| the study | here | why |
| --- | --- | --- |
| A foreseen version has those of a convoy's writes that the pure judge admits. | It has them all. | Holder and replay need not agree on refusals, only "admitted here, so admitted there". Three of its rules fall away. The price is that a repeat makes an anchor. |
| The group's head names its lanes, and a change of lanes is an anchor for the group. | A lane is stamped before it is used. | A replay needs no state of the group. With the study's rule, a gap in the version log beside a change of lanes loses acknowledged writes, and a dead uploader causes both. |
| A replay hands convoys to a holder. | It is a holder of its own, and all others are barred meanwhile. | No reader, collector or membership change has to know of a half-replayed catalog. |
| Packs carry a low-water mark. | The swap compares the pack's age in revisions. | It needs no feedback from holders to uploaders. |

## What failed

- **One sweep of the simulator** found that a write which is uploaded again under a new number can land from a late copy of its first convoy. It now keeps its number.
- **Every failure after an uploader was `unknown` at first,** so a full store answered 504. The store's client now says when every attempt at a PUT was turned down, and the uploader passes that on.
- **The claim wrote the view in the transaction that began the history.** The node took its own change for one of the forgotten history, and started afresh without end.
- **A node that woke from a pause replayed on a quiet cluster** whose members had never lost touch, and so landed its own fenced write. It now asks them for a marker first.
- **Origins chose their uploaders each by itself.** With lanes they must agree, so the uploaders choose (`upload/spread.go`).
- **Without the origin's forward,** an uploader that died between its answer and its relay cost 591 ms in the simulator, where 250 are allowed. Forwarding only after 50 ms without a result mended that,
  but then a holder that hung on a crawling catalog was not evicted in time (`TestACrawlingCatalogHidesNoFailedNode`). We took it back (5e3339c9), so each write reaches the holder twice.
- **A wrong guess:** 3% of versions were anchors with six Kafka producers on one table, and we blamed the door's goroutines. Submitting in order changed nothing. The benchmark sends each batch through any node, so they overtake each other on purpose.

## Ten times the load

The target of 130 ms is missed. One group has one uploader, which made some 9,600 versions a second. Swaps of 120 versions fell behind, and merged convoys into anchors, which wait twice.

| | simulator's p99, catalog at 8 and 20 ms | 12 real nodes, p99 of three runs | anchors in 10 s, real |
| --- | --- | --- | --- |
| merge after one full swap | 151, 216 ms | | |
| merge after four | 107, 230 ms | 511, 149, 308 ms | 58 to 2,295 |
| and 500 versions in a swap | 106, 120 ms | 309, 199, 229 ms | 0 |

The anchors are gone, but the real runs show no gain beyond the noise: their host was short of CPU, which the simulator does not model.

## A late copy hid a convoy

The simulator's 200 seeds passed, but about one run in several thousand lost an acknowledged write in a replay. Hedging had copied a convoy into a pack of the next epoch, which was too late for its entries.
The holder landed the first copy. Replays and restores took the newest, could not use it, and stopped there. They now take the newest that is in time.

## What it costs, and what is left

| | 52f489f5 | now |
| --- | --- | --- |
| lines in `rollback`, `backup`, `versionlog` and `replay`, with the other changes to them | 5,808 | 7,191 |
| kinds of stored object that lanes add or remove | | none |
| kinds of catalog key that they add | | five |

So lanes replace only `--trust-catalog`. Anchors still need all of the version log, and the kinds have not become fewer.

- A batch that overtakes an earlier convoy's, and a write that came by a second uploader, each make an anchor. That table's writes then wait twice for a moment, as all did before.
  [Repeats](r5-skipping-repeats.md) and [deletes](r5-placeholders.md) did so too, until rules 4 to 6 were widened.
- Damaged packs and tables, a store too full for the log, and very old keys could each make a replay lose or misplace a write. [That is mended.](r5-replay-and-damage.md)
- The simulator's version log is a model. The claim is tested only on real processes.

## What later steps need of the stored form

- **One record for a swap.** Cursor and anchor are fields of a version, and a replay makes versions table by table. So they move into a swap's record as they are.
  The anchor is a revision, and stays one.
- **Fewer versions.** A convoy is whatever an uploader gives one number, so it may stretch with the load at no change of form. A holder whose swaps are full merges each table's convoys into one anchor.
- **Groups side by side.** A lane belongs to one group, and nothing in it refers to another.
- **`turntable groups N`.** Neither a convoy nor a cursor names a group, and lanes' ids compare across groups. The change must write every lane key, which ends all lanes.
- **Kafka offsets that never change.** A replay gives each row the same version and id, each reject the same number, and each version the same time. An offset must be computed from those,
  or from counts in the write's description (`CommitMessage.Entry`), and never from a ticket, a revision or a swap's sequence number. A record's partition must be chosen before the upload.

## A holder that is epochs behind

Under one of 10,000 seeds a holder woke from a pause 40 epochs behind, and made a checkpoint and its child in one swap, both foreseen. The checkpoint's `MadeIn` was the holder's old epoch,
so the simulator could not count on the version log for it. `MadeIn` is now at least the epoch of the version's pack, which the swap checks to be open. Only `TestSeedsWithAlterations` shows this.

## A name that was called reused, and then forgotten

Outside a lane, the answer that a name had been used for another body did not wait for a stamp. Under one of 2,500 seeds the catalog then forgot the other write, whose client had no answer yet.
The model's client took the name for settled, and its stream never went on. Nothing acknowledged was lost. That answer now waits for the stamp, as it did in a lane. Changing the model's client was the other option, but the answer would have stayed untrue.
