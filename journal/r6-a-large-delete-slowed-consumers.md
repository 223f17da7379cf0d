# A large delete made a keyed table's consumers crawl

**Who found it.** The third independent test of keyed tables. After half of three million rows were deleted, a consumer had 44% of the rest after 62 s.

**The cause.** [A survey](../internal/read/scan/deletes_ahead.go) took later deletes in only after 256 of them, whatever their size. Until then each chunk read all their keys.

**The fix.** It also takes them in once they have removed over 32,768 rows together.

**The test** is `a-large-delete-makes-a-keyed-tables-consumer-crawl`. In one run, catching up took 9 s of CPU after the delete, and 12 s before it.

**What it costs.** Each such delete makes a node with a consumer behind read the backlog's keys once.
