# A follower from version 0 skipped changes

**Who found it.** The independent test of the clients. It got one of a keyed table's four changes, and missed expired rows.

**The cause.** Both clients took an `after` of 0 for none.

**The fix.** With a generation, version 0 is a place like any other, and the follower gets every row since, or 410. Without one, Python now passes `after=0` on, and so gets a keyed table's changes.

Having the node refuse `follow=true&after=0` without a generation once rows have expired was tried, and undone. That is how a new follower starts, as `TestAFollowerThatComesBackGetsEveryRowOrIsRefused` demands.

**The tests** are `python-follower-from-version-0-skips-changes` and `TestAFollowerResumesFromVersionZero`.

**What it costs.** A Go follower that gives a generation and `Changes`, but no `After`, now resumes, and so also gets rows that have been deleted.
