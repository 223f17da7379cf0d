# An offset by time named a record that nobody gets

**Found by** the independent record of clients.

**How it showed.** In a `compact,delete` topic the search found an expiry's tombstone, and a consumer that sought there got records from before its time.

**The cause.** Only a fetch's plan knew that those tombstones are not delivered.

**The fix.** Both ask `isUntold`.

**The test** is `an-offset-by-time-names-a-record-that-nobody-gets`.

**The cost.** None.
