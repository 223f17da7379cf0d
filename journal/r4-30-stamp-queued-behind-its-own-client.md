# A change got 504 on a healthy cluster, behind its own client's listings

**How it showed.** `TestListingWideTables` failed once: a client that flooded a node with listings also made a token, and got 504 although the token was made.

**The cause.** A change [waits for a stamp](r4-30-acknowledged-without-a-stamp.md), which begins with a read of the catalog. That read queued behind the client's other calls, and gave up after 4 s.

**The fix and its cost.** The read is now the node's own, and waits for no client's turn. So a request can make one small call to the catalog that is not counted against its client.

**The test.** `TestAChangeDoesNotLoseItsStampBehindItsOwnClientsListings`.
