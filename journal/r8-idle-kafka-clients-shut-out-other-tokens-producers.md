# Idle Kafka clients shut out other tokens' producers

**Found by** the independent test of tokens.

**How it showed.** 148 clients listed the topics once and were then idle. A producer could not send 900 kB in 30 s.

**The cause.** A connection stayed charged for an answer until its next request.

**The fix.** The charge ends when the answer has been sent, for every kind of request.

**The test** is `idle-kafka-clients-shut-out-other-tokens-producers`, and `TestEveryRequestHasABudget`.

**The cost.** A connection's own mutex, twice for each request, which was not measured.
