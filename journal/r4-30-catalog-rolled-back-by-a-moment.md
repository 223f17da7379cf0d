# A catalog that was rolled back by a moment lost acknowledged writes

**How it showed.** The catalog came back from a snapshot taken just before the last write, and the nodes had crashed with it. They started, a read lacked the write, and the next write got
its version. In the same way a restore left out a write that had been under way during the backup, and exited with 0.

**The cause.** A pack is stored before its swap, and a marker only every 2 s, so nothing in the store told of the last swaps.

**What could not work.** The pack of the lost write is in the store, but a crash between upload and swap leaves just the same store and just the same catalog. No check at the start can
tell the two apart, and a crash must not need an operator. So something has to be stored between the swap and the acknowledgment.

**The fix.** A pack's name may end in a *stamp*: the revision of a swap that has landed. The origin holds an answer back until a pack with the stamp of its swap, or of a later one, is durable
(`write/machine/evidence.go`). That covers repeats, deletes, alterations and engines' commits. It asks for the stamp by uploading no rows, so under load the stamp rides in the next pack, hedged and
within the budget. A pack that has no rows at all goes under `stamps/`. Neither a swap nor a handover waits for any of this.

A node compares the stamps with the revision at which a group's head last changed (`rollback/stamps.go`), which raising an etcd's revision leaves as it was. It does so at its start, after 3 s out of touch, and
whenever it has lost every connection to the catalog. A restore that finds a stamp from after its backup suspects the packs from before the backup too.
Changes that are no swaps [get stamps too](r4-30-acknowledged-without-a-stamp.md).

**The cost.** These figures are the simulator's, for 8 nodes, a store of 25 ms without a slow tail and a catalog of 5 ms. [Real processes](r4-35-costs.md) agree. `--trust-catalog` turns stamps off.

| writes a second | median wait | p99 | packs in 10 s |
| --- | --- | --- | --- |
| 5 | 30 to 60 ms | 45 to 83 ms | one to two for each write |
| 100 | 30 to 54 ms | 47 to 76 ms | 977 to 1,691 |
| 3,000 | 33 to 57 ms | 47 to 76 ms | 2,496 to 2,497 |

- With `--put-budget`, a write waits for two of the budget's gaps. Flooding a store that throttles, 5 to 7% fewer writes got through.
- A write that has landed gets 504 if no stamp can be stored for 10 s, or for 1.5 s on a node that is cut off.
- A start makes three more listings. After a restart of the whole catalog, however short, a node serves nothing until the store, and two pack stores if it has them, have answered.
- A restore after later writes takes a repeat or a failed write from just before the backup for a loss.
- Format 4: the stamp in packs' names, the folder `stamps/`, and four fields in messages between nodes.

**What was left.** A read could see a version before its stamp was stored. [Now it waits too.](r4-30-readers-saw-unstamped-versions.md)

**The tests.** `evidence_test.go` in `write/machine`, `stamps_test.go` in `rollback` and `backup`, `TestSeedsWithStamps` in the simulator, the planted bugs `stamps-*`, and the cases
`catalog-rolled-back-by-a-moment-*`, `bumped-catalog-rolled-back-by-a-moment` and `restore-misses-a-write-that-was-under-way`.
