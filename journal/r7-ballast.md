# Ballast for a store at its quota

**The problem.** A store other than the bundled one reached its quota with packs, and stayed full. Packs can go only once all their tables have checkpoints, and those need room.
[The earlier fix](r6-packs-on-a-store-at-its-quota.md) gave up the packs that were garbage already. If there were none, nothing moved. If there were a few, some tables' checkpoints took their room, and no further pack became garbage:
"143 of 517 have gone, and a write gets 503", in [about one run of eight](r7-tiers-of-tests.md) of `a-store-at-its-quota-keeps-all-its-old-packs`.

## Options

Only the last was built. The others fail on paper.

| option | why not |
| --- | --- |
| Find garbage sooner, or more exactly. | A young cluster or a burst has none. |
| Checkpoint in the order that frees the oldest packs. | A busy pack has rows of most tables, so the first pack needs nearly all checkpoints. |
| Refuse packs while checkpoints need the room. | It makes no room. |
| Ballast alone. | It would pass the case, whose load stops. But depots keep sending, and their packs would take the room. |
| **Ballast, and no new rows until it is back.** | |

This is the bundled store's rule, which keeps a reserve for checkpoints, carried out by the nodes. They refuse rows through the same `store.Room`.

## What was decided on the way

- **The size follows the packs** of the epochs that a tail may last, with a quarter more and 16 KiB a table. A fixed size would be too small for the peak day, or be most of a small quota. Below 256 KiB there is none, and it ends at 1 GiB.
- **The note is in the store,** and not in the catalog, which would have needed a backup, a restore and a watch for it. It costs each node one listing an epoch, and the owner of the cluster's jobs a second one. A node that the store has refused looks ten times as often.
- **The ballast must fit twice** before writes resume. It always fits once, in its own room, and the store would be as full as before. No S3 call tells how much room there is, so the owner tries, once an epoch.
- **If it does not fit twice when the packs have gone,** the tables are really growing into the quota. Ballast and writes then share what is left. With a fixed wait of 12 epochs for that, the unit test's cluster stood idle for eight of them, so the owner now looks whether any pack is left.
- **Nodes ignore a note** that is twice that wait old, so that a store which refuses deletes cannot keep writes refused after its quota was raised.
- **It is deleted by version,** as packs are. At first it was not, and in a bucket with versioning the tries to put it back took all the room that garbage collection had freed: `ballast-fills-a-versioned-bucket`.
- **Compactions wait meanwhile,** except for erasure. Their inputs would stay for 42 epochs.

No safety rule depends on any of it. Garbage collection is unchanged, and nothing refers to ballast.

## Runs

All were on 32 cores at a load average of 190 to 390.

| case | before | with ballast |
| --- | --- | --- |
| `a-store-at-its-quota-keeps-all-its-old-packs`, unchanged | see above | 56 of 56 held |
| `writes-take-the-room-that-a-full-stores-checkpoints-need`: three nodes, and depots that keep sending | 0 of 2 | 50 of 50 |
| its first draft, with epochs of 1 s in place of 3 s | 0 of 3 | **9 of 15** |

In the draft's failures old packs stayed for 90 s, or in one a read timed out. We traced one such run. The case's mock store was starved of CPU, and took several epochs to answer, which would be minutes with real epochs.
Checkpoints were still landing when the waits, which count epochs, ran out, and writes took the rest of the room. So the case got longer epochs, and the limit is listed below.

## What is left

- Nodes stop waiting for checkpoints after 12 to 24 epochs. A store that is full, and too slow for all checkpoints in that time, can stay full.
- A burst that fills the store within an epoch, or tails whose checkpoints need over 1 GiB, can outrun the ballast.
- Pack stores get none, and neither does the main store beside them.
- In a bucket with versioning whose nodes may not delete versions, deleting ballast frees nothing, and each try to put it back takes room until the lifecycle rule acts.
- It was tested against mocks of a quota, and not on MinIO or Ceph.
