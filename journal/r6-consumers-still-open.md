# What is still wrong for Kafka's consumers

**Found by** the independent test of Kafka's clients, but for the second, which the reference states. Each has a case that is expected to fail.

**An outage of 10 s ends kafka-python's consumers** (`a-short-outage-ends-kafka-pythons-consumers`). A node that refuses writes hangs up on FindCoordinator and Metadata, so that clients ask another.
Answering `COORDINATOR_NOT_AVAILABLE` before hanging up was tried, and all three consumers still ended. By its source, the client raises whenever a search for its coordinator and the next Metadata request both lose their connections,
so hanging up before the sign-in should not help either. Keeping the connection would hold the client on a node that is cut off, since it asks its idlest one. A fix needs the node to know that no other serves.

**A keyed table's consumers get deleted rows until they are erased** (`consumers-get-rows-whose-delete-was-acknowledged`). Other tables' [no longer do](r6-stale-partition-ends.md).
A read with `after` finds the deletes by reading the history up to the head, which is too much for each chunk of a consumer that is days behind. A manifest would have to list the users' deletes. That was not attempted.

**Spark with a rate limit never reaches the first record** after a jump past an erased table (`spark-stream-with-a-rate-limit-never-reaches-the-first-record`). The catalog would have to keep that table's last offset. That was not attempted.

**A producer's large frame is in another partition** than its other writes (`a-producers-large-frame-is-in-another-partition`). The Python client names its pieces without the producer. That was not attempted.
