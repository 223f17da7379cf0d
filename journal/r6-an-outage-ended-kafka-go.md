# A short outage ended kafka-go's consumers

**Found by** an independent test of the fixes for consumers. After a pause of the catalog for 25 s, `FetchMessage` had returned `EOF`.

**The cause.** A node that refuses writes hangs up on FindCoordinator. kafka-go hands its application the third failure in a row to join its group, whatever the error. It waits 5 s for most answers, but 35 s for that to JoinGroup.

**The fix.** While no node takes writes, a node answers FindCoordinator at kafka-go's version with itself, and lets a JoinGroup at that client's versions wait for up to 40 s.

**The test** is `a-short-outage-ends-kafka-gos-consumers`.

**The cost, and what is left.** A node that is cut off from all others can't tell that from an outage, and holds such a client too. By kafka-go's source, an outage of about two minutes still gives the application a timeout, after which the reader can go on.
