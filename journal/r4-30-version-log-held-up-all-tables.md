# One long tail kept the version log from giving any stamp

**How it showed.** With one long tail that [the version log](r4-30-lost-catalog-costs-the-last-writes.md) lacked, and a busy catalog, writes to all tables landed and got 504 for minutes
(`TestAStuckTableIsBoundedAndTakesNoOtherDown` under `-race`). An upgrade and a restore leave such tails. The log was undone for a while because of this.

**The cause.** A stamp needed every table's records. The catch-up read them all into memory, had etcd go through the whole tail for each page, and began anew when one call failed.

**The fix.** An acknowledgment needs only its own table's records.

- A catch-up takes four steps and keeps at most 1 MiB, however far the log is behind. It repeats only the call that failed, and goes on if its watch breaks.
- A table that does not fit, or lacks over 128 versions, gets a *gap*: a key in the catalog. Stamps go on without that table, and their names say that there are gaps.
- An origin that gets such a stamp reads the gaps, and acknowledges once its table has none. So does a change of columns that is found to be made already. Readers and the rollback guard need only the stamp.
- Any node fills a gap, page by page, in packs of its own under `stamps/` (`versionlog/gaps.go`). It renews a claim [while it makes progress](r4-30-attack-on-the-logs-gaps.md), and another takes over after 3 s without one.
- A pack whose part is too large, or not ready within 1 s, gets the latest stamp that it can have. On a full store a gap holds nothing up, so that a drop is acknowledged.
- Each pack in flight repeats what is not yet stored, which could choke a narrow store for good. The parts in flight now have a window, which halves with each that fails or takes 2 s, and a gap's parts that fail go again in pieces.

**The cost.** While any table has a gap, each acknowledgment waits for one more read of the catalog, which a node shares among its writes and makes at most every 50 ms.
A write to that table waits for its tail to be copied, and gets 504 after 10 s. The copy goes on, and starts anew only if its node dies. A node holds about 4 MiB of records for each of at most 16 gaps.
It notes how far it has logged after 64 versions, as well as after 64 KiB.

**The tests.** `gaps_test.go` in `versionlog`, with a slow and a stuttering catalog, 48 nodes with 400 tables, a death and a full store. `TestANarrowStoreIsNotChokedByPacksThatAllRepeatTheLog`, `changes_test.go` in `catalog`,
`TestALongTailThatWasNeverLoggedIsWholeOnceItsNextVersionIsAcknowledged`, `TestAStampWithGapsLeavesTheAnswerToWaitForItsTablesLog`, the planted bug `log-gap-is-not-awaited`,
and the case `holds-long-tails-of-08d015a-outlive-the-catalog`.
