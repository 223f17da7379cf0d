# An expired JWT ended admin requests, and emptied lists of topics

**Found by** the reading of the code against specifications.

**How it showed.** A JWT that ran out under a request gave `TOPIC_AUTHORIZATION_FAILED`, or a list without topics. Clients take both as final.

**The cause.** Neither path told an expired JWT from a refusal.

**The fix.** The node hangs up instead, so the client comes back with a new one.

**The test** is `TestAJWTThatExpiresUnderARequestGetsNoAnswer`.

**The cost.** One more look at the token for each Metadata request.
