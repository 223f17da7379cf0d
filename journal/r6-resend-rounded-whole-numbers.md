# `rejects --resend` rounded whole numbers

**Who found it.** The second independent test of the clients and connectors. 9007199254740993 was a reject because a double would round it. It was sent again, stored as ...992, and deleted.

**The cause.** The command sends plain writes, which round, and it screened only CSV.

**The fix.** It leaves a version's rejects alone if a whole number in their JSON or CSV would be rounded, at any depth. To apply all of `load`'s rules was rejected: a plain write's rejects with nanoseconds could then never be sent.

**The test** is `resend-rounds-what-kafka-and-load-refuse-to-round`.

**What it costs.** The command reads each JSON record once more. Long fractions and nanoseconds are still rounded, as in any write.
