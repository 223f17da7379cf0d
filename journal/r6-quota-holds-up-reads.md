# A quota on writes held up a client's reads

**Who found it.** The independent test of the clients. A read with 5 s to retry had not ended after 40 s.

**The cause.** `Retry-After` rested the node for all calls, and a call's first wait had no bound.

**The fix.** Only the refused call waits for a quota. A first wait is held to half of the time to retry.

**The test** is `a-quota-holds-up-the-clients-reads`.

**What it costs.** Each write over a quota is sent once before it waits.
