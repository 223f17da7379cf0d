# Two deletes of one keyed row conflicted

**Found by** the independent test of engines.

**How it showed.** A DELETE got 409 because a delete over HTTP had taken one of its rows.

**The cause.** Any missing row counted as a write to its key.

**The fix.** The keys of the missing rows are watched too, and only a write or an update refuses the statement. Spark with a cached table may have read an older version than is watched, so there a missing row still does.

**The tests.** The case `two-deletes-of-a-keyed-row-conflict`.
