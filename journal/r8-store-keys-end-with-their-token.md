# Store keys outlived an expired JWT, and a mass revocation

**Found by** the test that read the code against outside documents (`an-expired-jwt-keeps-its-store-keys`), and the test of limits (`revoking-many-tokens-leaves-store-keys-working`).

**How it showed.** On the bundled store, a JWT's keys worked for 30 minutes after it had expired. After a million tokens were revoked at once, the keys of a third of them went on working.

**The cause.** Keys were always made for 30 minutes, and ended only if a node told the store. Nobody tells of a JWT. The line of revocations to tell dropped all beyond 524,288.

**The fix.** Keys are made to end when their token does, of whichever kind it is. So expiries are no longer told at all, and `auth/expiries.go` is gone, with `TestEachExpiryInABatchIsToldOnce`.
Keys also carry the name of their token's array, so a revoked array is one entry, and the line drops nothing.

| option for a million revocations | verdict |
| --- | --- |
| No bound on the line | The store took 33 s for 600,000 in the finder's run, and a node's restart keeps only 8,192. |
| When the line is full, end all keys made so far | It fails other users' running queries. |
| **Name the array** | Chosen. A million tokens are a thousand entries. |

Keys from a node or a store of 57518ada lack the array's name. So up to 4,096 tokens of revoked arrays are also named one by one in each refresh.

**What is left.** The catalog notes only 8,192 untold revocations. More than that are lost if the store is down while they are made, each by a request or an array of its own, and every node then restarts.
With a role, as on Amazon S3, keys still last 30 minutes.

**Cost.** An engine whose JWT is about to expire gets keys that are too, and must renew both. The store looks up one more name for each request with an array's keys; that was not measured.
