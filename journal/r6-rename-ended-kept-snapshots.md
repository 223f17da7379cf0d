# A rename to a used name ended the kept snapshots

**Found by** the independent test of engines.

**How it showed.** A published table took the name of a dropped one. Travel to a moment before that found no snapshot on `/iceberg`, although `keep` was 30 days.

**The cause.** Snapshots have versions as ids, so a stream of the former table could have found its place in this one. To prevent that, the whole list was dropped.

**The fix.** The chain still begins anew, but the earlier snapshots stay listed beside it, under drawn ids, for time travel. Until `finish-upgrade` they are dropped as before, since an older node would show them as a part of the chain.

**What would not do.** Drawing all of a published table's ids would end its travel by `VERSION`. New ids within the chain would make incremental reads find no rows, since the manifests have the old ones.

**What it costs.** A stream of the renamed table must still start anew, unless it reads `/iceberg/published`.

**The tests.** The case `rename-to-a-used-name-ends-the-kept-snapshots`, `TestLastingSnapshotsOutliveTheTakingOfAUsedName`, and `test_kept_snapshots_serve_only_travel_after_a_rename_to_a_used_name`.
