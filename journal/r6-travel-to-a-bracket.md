# Spark travelled to a listed snapshot and found no row

**Found by** the third independent test of engines.

**How it showed.** `VERSION AS OF` the parent of a `delete` gave an empty table, without an error. No release had this.

**The cause.** That parent was one of the empty appends that [guard changelogs](r6-changelog-by-time.md). Their manifests count no live file, so a scan opened none.

**The fix.** Their lists have one more missing manifest, which a scan opens. It is no snapshot's, so changelogs, streams and writers' checks pass over it.

**What it costs.** Such travel fails, and the user must go to the nearest ancestor without `turntable.gap` in its summary. To show the rows, each gap would need a list of its own.

**The tests.** The case `spark-travels-to-a-listed-snapshot-and-finds-no-row`, and `TestAScanOfABracketFails`.
