# A restore exited 0 and left a table that used a damaged manifest

**How it showed.** An earlier manifest's object was damaged while it held history, or a run of the dedup index whose history was gone. `restore --accept-loss` named nothing and repaired nothing, and `verify` went on failing.

**The cause.** A restore only asked whether those objects were listed.

**The fix.** It reads those segments, which are small, and treats a damaged one as lost. Data files and compacted segments are still too much to read, so the operator deletes one that `verify` calls damaged.

**The tests.** `TestADamagedManifestThatHoldsHistoryIsALoss`, `TestADamagedRunThatCannotBeMadeAgainIsALoss`, and the case `random-damage-costs-only-what-was-lost`.
