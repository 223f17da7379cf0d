# A restore destroyed a newer or a live catalog

**How it showed.** `restore --overwrite` with an older backup dropped acknowledged writes, and so it did with those of nodes that started meanwhile. A rehearsal into a spare catalog stopped the running cluster.

**The cause.** It never read the catalog that it overwrote, looked for nodes only once and only in that catalog, and told the store before it had succeeded.

**The fix.** The present catalog is one more backup, and each table comes from whichever reaches furthest. It is saved in the store until the restore has ended. The first transaction requires that no key has changed since it was read. A restore into a catalog that is behind the store waits until no rollback marker has appeared for 4 s, and leaves its own marker last.

It costs up to 4 s, and `--overwrite` no longer goes back to a backup.

**The tests.** `TestOverwritingKeepsWhatIsNewerInTheCatalog`, `TestARestoreGivesWayToANodeThatStartsMeanwhile`, `TestARestoreRefusesAStoreThatNodesOfAnotherCatalogUse`, and the cases `overwrite-…`, `restore-beside-running-nodes` and `node-that-starts-during-a-restore-…`.

**The attack.** Forty restores were killed at random moments and run again, and an old disk was overwritten in seeded histories. Neither lost a row that had a copy. `holds-a-rehearsal-beside-stopped-nodes-is-mended` shows that the documented way back works.
