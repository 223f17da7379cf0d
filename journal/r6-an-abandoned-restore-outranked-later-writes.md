# An abandoned restore outranked later writes

**Who found it.** The second independent test of the operator's tools. A restore into another catalog was killed before its marker, and the nodes went on with the old catalog. A later `restore --overwrite` named no loss, left 2 of 12 acknowledged writes, and revived a revoked token.

**The cause.** A restore left its note in the store before it filled the catalog. A source whose notes the store has was never foreign, so the abandoned catalog outranked the version log, the settings log and any backup.

**The fix.** A restore first leaves a `.begun` note, and its real note only once its marker is there and no node has woken. A catalog or a backup of an unfinished restore is passed over, as no loss, once the store has gone further than that restore saw.

**Not chosen.** Passing over any restore that a marker of an earlier history outruns. A node that slept may leave such a marker after a restore that did finish.

**The tests** are `a-restore-over-an-abandoned-catalog-loses-the-last-writes`, `a-restore-over-an-abandoned-catalog-revives-a-token`, `a-second-try-at-moving-the-catalog-loses-new-tokens`, `TestARestoreThatIsCutShortNeverOutranksLaterWrites` and `TestABackupOfAnAbandonedCatalogIsPassedOverToo`.

**What it costs.** One more PUT for each restore.
