# Holder and replay skip the same repeats

## The problem

[Lanes](r5-lanes.md) foresaw a convoy only if the judge admitted all of it. So one repeat made an anchor, and that table's writes waited for the store twice.
Runs with faults send repeats, and had a median of 136 to 157 ms in place of 74. `bench --traffic repeats` without any fault confirmed the cause.

## Options

| | why not |
| --- | --- |
| The uploader remembers names, and keeps repeats out of its convoys. | It knows only its own lane's last seconds. An older repeat, a stale write or a stream with a gap would still make anchors, and one client could go on sending those. |
| A convoy of only repeats gets an empty version. | A repeat must add nothing, and followers would see those versions. |
| A replay goes past any missing convoy. | After the loss of a pack it would give later writes other versions than their clients were told, where it now stops. |
| **Both skip what the pure judge refuses.** | Chosen. |

None of the first three was built.

## The rules

1. **A replay skips** an append whose name is taken, which is stale, or which does not follow its stream's end. It stops at any other refusal.
2. **A holder skips a write only if a replay is certain to.** The judge says so with each ruling (`inReplay`). Otherwise the version is an anchor, as before. It is not certain if
   - the key may be so old that a manifest forgets it. The holder knows a key's age only for versions that it has had in a tail, so a new holder makes an anchor for a repeat of an archived key;
   - the name is a delete's, for which a replay may have [a placeholder](r5-placeholders.md);
   - the swap itself moves the stream on, and the write might fit the new end.
3. **A convoy of which all is skipped is *empty*,** and gets no version. The next one is foreseen only while a replay would still find the empty one, which the swap checks as it does for any pack.
4. **An empty convoy that will stay so is *void*.** The holder tells the uploader, and the table's next convoy says how many before it are void. A replay does without those.
   Without this rule, each repeat on a quiet table would make that table's next write wait twice. A stream's early write may yet land, so its convoy is never void.
5. **A stream's writes are sorted within their convoy,** by both.
6. The answer to a certain repeat waits for the table's anchor, and no longer for the stamp of the last swap.

**Why they agree.** Both judge the convoy against the same parent, with the same code. What the holder admits, a replay admits, as before. What the holder skips rests on the root, on a name that no manifest
can have lost, or on a stream's end, and all three are part of that parent. Void convoys have no version in any history that has the parent, so leaving them out changes nothing.
`spec/lanes.pml` fails without each of `replay_skips`, `skip_is_certain`, `empty_is_recent`, `void_lasts` and `void_is_declared`.

## What it gains

Three alternating runs on a quiet 32-core machine, beside [a cluster with deletes](r5-placeholders.md#what-it-gains-and-costs): `bench --plain-rate 0 --cloud --store-profile s3 --nodes 3 --traffic repeats --warmup 5s --duration 25s`.
Three writes in ten are sent twice. Waits are in ms. The store's slow moment fell into each run, and sets its p99.

| | p50, all tables | p50, hottest | p99, all tables | CPU a write, ms |
| --- | --- | --- | --- | --- |
| before, `b2ff5e6d` | 131, 128, 128 | 140, 137, 137 | 303, 296, 292 | 0.90, 0.85, 0.84 |
| after, `dc4fc6e9` | 76, 76, 75 | 77, 77, 76 | 240, 212, 218 | 0.87, 0.84, 0.81 |

In the simulator, at 3,000 writes/s, neither 3% nor 30% of repeats made any anchor in three seeds.

## What failed

- **The simulator showed a write in two versions,** in 2 of 500 runs. That was its own fault: its manifests are views of a table's versions, and `go-back` cut those off before the replay.
- **A holder told an uploader that had left** of a void convoy, which took some 1,500 seeds to show.
- **A checkpoint was told that it was superseded, and then replayed** (seed 4290). Maintenance waited for no stamp, even for a refusal. It now does if it has been in a lane.
- **That fix at first stamped a pack with the checkpoint's epoch,** which is still to come. A restarted node then took the catalog for an old one. `TestDeletesUnderFaults` found that, and the simulator could not, since its checkpoints have no lead.
- **A holder that had not heard of 40 new epochs** gave a foreseen checkpoint its own old one, and foresaw the next version in the same swap (seed 2166 with alterations). That could happen before, under other timing.
  A foreseen version is now made in no earlier epoch than its pack.
- **Batches that had overtaken another landed one swap after it,** since that one was now foreseen by itself. `TestBatchesThatOvertakeEachOtherLandInOrderAndInOneVersion` showed it. Such a convoy is disbanded again, and all land in one anchor.

## What is left

- **A Kafka batch that overtakes an earlier convoy's** is skipped, and makes an anchor when it lands. A producer with one connection sends in order, so this takes a reconnect or a client that means to.
  The holder could send such a batch through the lane again. By our reasoning a producer that keeps five batches in flight would then wait twice for good, since each would be early for the one before.
- **A write that came by a second uploader** is still an anchor. The first uploader is late then, so its lane is held up anyway.
- **A repeat of an archived name needs a read of the store,** and its convoy and those behind it wait for that. Sending the names to the holder when the PUT starts would hide it. We did not measure that wait.
