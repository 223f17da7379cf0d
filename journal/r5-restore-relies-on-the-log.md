# A restore relies on the version log, and reads each pack once

## The problem

After a plain crash under load, `restore` always asked for `--accept-loss`. It counted the rows in packs, and a write that was under way looked like one whose part of the log was lost.
An operator needed two runs, and each read most packs two or three times. With [lanes](r5-lanes.md) it must also replay the appends that were acknowledged before they were logged.

## Telling a crash from a loss

| option | why, or why not |
| --- | --- |
| Keep counting rows | A repeat or an anchor that is under way leaves rows that no replay lands. |
| Trust the log as it is found | A lost part with a cold table's last delete would go unnoticed. |
| **Chain the parts** | Chosen. Each part names the one before. A node notes its last in the catalog within a second, and the next rollback marker repeats that. It costs no request to the store. |

If the chain is whole, nothing that a request has left behind is a loss. If a part is missing or damaged, or at format 4, the restore counts rows as before.

## The replay

The first plan was to replay from every state of a table, and take the furthest. That is wrong: an anchor may merge three convoys into one version, and a replay from before it makes three and so gets further.
It now starts from the furthest logged record only. If a manifest has gone beyond that, the replay must pass through its head.

Two mistakes got as far as other tests:

- Replayed versions took their parent's ticket, so one incarnation had two nodes. They now have an incarnation of their own.
- Only a missing part broke the chain. A damaged last part that no marker had named yet was passed over in silence, which `TestRestoreBringsBackTheTail` showed.

## The time

Six nodes and three catalog members took 3,000 writes a second to 400 tables for ten minutes, on S3's latency. All were killed, and the catalog's disks emptied. The tables had 36.5 million rows.
Each row is one run on a shared machine, at load averages of about 90 and 200 on 32 cores. The restore took 2.0 and 2.9 GB of memory. Each time, 18,300 writes of a second load were checked, and none that was acknowledged was lost or moved.

| build | the restore's CPU | writes again after |
| --- | --- | --- |
| one run, with one GET for each pack's log, index and checksums | 129 s | 56 s |
| and each logged record decoded once | 91 s | 47 s |

I expected the requests to be the limit: 90,000 packs take 16 s at S3's 5,500 GETs a second. But a profile had 40 s of CPU in gathering records, since each is in several parts and was decoded for each.
Decoding each once took the reading of that same store from 36 s to 11.5 s, and its CPU from 134 s to 74 s, although only the second run had S3's latency. Up to seven seconds are fixed waits for signs of running nodes.
`lost-catalog-stops-writes-for-minutes` went from 34 s to 16 s before that change.

## Losses that the chain missed

Each takes a store that loses an object, and then a lost catalog. `restore` exited 0 in all four, and now refuses.

| what was lost | why it went unnoticed | what shows it now |
| --- | --- | --- |
| a part of a closed epoch | Garbage collection leaves holes too. So one counted only in the three open epochs, or after three epochs of parts without one. | Garbage collection first stores an empty pack that says how far it may go. That replaces both guesses, for one PUT an epoch. |
| a manifest whose packs had gone | The log had its checkpoint's record, but those were passed over as changing no rows. | That record says up to which version the manifest went. |
| a saved tail | Nothing named it. | It has an empty spare. |
| a last pack whose version an engine had loaded | Nothing looked at Iceberg's metadata. | That shows a later version with another number of rows. |

Three other signs were weighed, and prove nothing. A delete's marker may name a version that had landed but was never acknowledged. A stamp without a part may be that of a swap without versions.
And a convoy may be in the store without the one before it, since their uploads overlap. To refuse on any of them would refuse plain crashes under load again.

## What can't be known

Let P be a pack that the store has lost, and that no later part, marker, manifest or Iceberg metadata tells of. That is so for up to three seconds, or until the next part if its node dies in the first.
Take a second run that is the same, but in which P's upload is slow, and all nodes crash before it ends. No one is told of P's versions in that run.
Whatever else the first run stored did not wait for P, or was a request that a client could have sent anyway, so the second stores it too. Both leave the same objects, and no catalog.
So a restore that refuses the first must refuse the second, which is any crash. `TestALostLastPackThatNothingNamesIsExpectedToGoUnnoticed` shows it.

Only a second object that is stored before the answer could tell the two apart. [Pack stores](../docs/operating.md#pack-stores) are that. On one store it would be the second wait that lanes have removed.

## The size

The code for recovery has grown, from 5,808 lines at `52f489f5` to about 7,700, in `backup`, `rollback`, `versionlog`, `replay` and `settingslog`.
The guesses could not go, since format 4 and damaged logs need them. The table of stored objects had 33 rows and has 34.
