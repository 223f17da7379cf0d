# A follower from version 0 skipped changes

**Who found it.** The independent test of the clients. It got one of a keyed table's four changes, and missed expired rows.

**The cause.** Both clients and the node took an `after` of 0 for none.

**The fix.** Version 0 is a place like any other. In Go, where 0 is also the default, `Query.Generation` or `Query.Changes` says so.

**The tests** are `python-follower-from-version-0-skips-changes` and `TestAFollowerFromVersionZeroHasANodeCheckForExpiredRows`.

**What it costs.** `follow=true&after=0` without a generation gets 410 once rows have expired. Leave `after` out to start with what is there.
