# A published table stayed behind if no ETag ever matched

**Found by** the test of faults that other systems have had. On a store that answers 412 to every conditional PUT, the version hint stayed at the first snapshot, and engines got no error.

**The cause.** `Replace` knew a store without conditions only by a 400 or a 501.

**The fix.** Eight refusals of one unchanged tag, with and without its quotes, count too, and the publisher then sends a plain PUT.

**The test** is `published-table-stays-behind-if-no-etag-ever-matches`. On such a store each publication costs 16 requests in vain.
