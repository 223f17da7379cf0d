# Cloud keys, and Amazon's kinds of bucket

A mock that follows Amazon's documents showed where the store's client did not. Nothing here has run on AWS. The cases are in `test/cases/clouds`.

## Keys

Keys were renewed only once they had expired. With a clock 2 s slow, or STS down at that moment, writes got 503.
A directory bucket's renewal was cancelled with the request that began it.

| option | outcome |
| --- | --- |
| The SDK's `ExpiryWindow` | Not built. By its source, it only moves the moment: requests then wait for STS, and fail with it, while the old keys still work. |
| Give the SDK's session cache a context that lasts | Not built. By its source, it can't be told that a session was refused, and requests wait whenever the node's own keys change. |
| **One cache for both, which renews in the background at half of the keys' life** | Chosen. With keys of 20 s, and STS hanging or failing for their last 6 s, none of 4,001 writes was refused, and the longest took 0.36 s. |

Each renewal reads the AWS configuration anew, which also finds keys that another program has rewritten: 601 writes waited at most 0.07 s across two such changes. In a second run, beside other tests, one waited 2.4 s, which was not traced.

## Versioned buckets

Each deleted pack left a version and a delete marker, which is 21 million of each a day at 250 packs a second. Garbage collection lists past them all.

| option | outcome |
| --- | --- |
| Ask for a lifecycle rule | It counts in whole days, so tens of millions would stay. It is still the advice for other objects. |
| List from the last epoch that was collected | Not built. It would miss late uploads, and the bytes would stay. |
| Delete all garbage by version | Not built. Operators put lost files back from versions. |
| **Delete packs and stamps by version** | Chosen. It costs a listing for each batch, and needs two more rights. Without them it deletes as before, and warns. |

On a real MinIO with versioning, 8 s of writes had left over 500 versions and 500 markers under `packs/`, and 44 of each under `stamps/`. They now leave none.
The price is that a bucket's versions no longer have the tails of an earlier time.

## Smaller choices

- Parts get an MD5, which needs no change to the start and the end of an upload. Amazon's reference says that directory buckets don't take one.
- Endpoints come from the SDK's resolver. A custom endpoint keeps the bucket in the path, where the SDK would put it into the host name and break existing setups.
- A wrong region is named and not followed, since engines and STS are told the region too.
- Encryption is a part of the store's URL, so each store has its own, and every command gets it without a flag.
- EKS Pod Identity's tags can leave too little room for a session policy. The policy was not widened to make it shorter. The error names the remedy.
