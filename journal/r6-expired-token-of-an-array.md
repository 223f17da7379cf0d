# An expired token of an array kept its store keys

**Who found it.** The second independent test of the operator's tools. Its keys read the table 45 s after the expiry.

**The cause.** The store heard of an expiry when the token left the catalog, which for an array is once all its tokens have ended.

**The fix.** The sweep tells the store of each token of an array as it expires, by the slowest clock.

**The tests** are `an-expired-token-of-an-array-keeps-its-store-keys` and `TestEachExpiryInABatchIsToldOnce`.

**What it costs.** One node looks through the arrays' expiry times every 5 s.
