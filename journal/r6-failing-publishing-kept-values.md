# Publishing that kept failing put off erasure without end

**Who found it.** A review of the journal's open ends.

**The cause.** Garbage collection spared the newest publication of each chain, however old.

**The fix.** It spares none that a removal has followed whose time is up, or that holds overdue values which the table itself has erased. The collector decides that from the history, so it needs no publisher and no room in the store.
To withdraw the table from within the publisher was not built, since that is the part which is failing.

**Tested by** `TestAPublicationThatIsNotRenewedGoesOnlyIfItHasRemovedValues`.

**What it costs.** Queries of such a table fail, where they got stale rows. Its chain begins anew once publishing works.
