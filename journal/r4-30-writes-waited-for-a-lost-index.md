# Writes waited for a lost dedup index to be stored again

**How it showed.** A table's dedup index was lost, and the store held up the upload of its replacement. A repeat got 503, although the history had the answer.

**The cause.** A lookup failed until maintenance had rebuilt the run, stored it, and committed it with a checkpoint.

**The fix.** A lookup that finds a run damaged makes it again in memory, by the same code, and reads its blocks from there (`archive/standin.go`). The same names always give the same blocks, so the caches and the search are as before.
The stand-in is used only if it has as many names, spans and bytes as the manifest lists. The run is still reported and repaired, and garbage collection asks again for a repair that has failed. A producer's last sequence is found in the same way. Checks, probes and compactions still see the damage.

**The tests.** `writes-wait-for-a-lost-index`, `TestLookupsGoOnWhileRunsAreDamaged` and `TestARunThatTheHistoryCannotGiveStaysAnError`.

**The cost.** The history of a lost run is read twice, and a node keeps up to 64 MiB of stand-ins besides the two that it may be making. The first write that needs a run waits while its history is read.
If lookups need more stand-ins than fit, those are made over and over until the repair lands. No format has changed.

**The attack.** An engineer who did not write the fix read it, and changed nothing. A stand-in needs every version of its run and the listed number of names, so a gap in the history is an error and not a "new".
Only names from before a history that a restore has given up can be missing from its spans, as they are from a repaired run's, and that restore says so. Tables share the two slots only while their own runs can't be read.
