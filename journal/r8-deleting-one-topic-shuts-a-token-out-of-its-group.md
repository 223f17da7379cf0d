# Deleting one topic shut a token out of its group

**Found by** the reading of the code against specifications.

**How it showed.** After `orders` was deleted, a consumer of the group's other topic got `GROUP_AUTHORIZATION_FAILED`.

**The cause.** A deleted topic leads to the table of its own name, and the group needed a right on that although there was none.

**The fix.** While no table has the name, the right on the topic's former table is enough.

**The test** is `deleting-one-topic-shuts-a-token-out-of-its-group`.

**The cost.** A lookup of that name every few seconds, only for such tokens.
