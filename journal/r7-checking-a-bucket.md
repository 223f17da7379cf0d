# Letting users prove their own bucket

**The problem.** Nothing has run on Amazon S3 or Google, and each real store that we tried had a fault of its own. A user could only find out by running a cluster.

| option | verdict |
| --- | --- |
| Ship the store's test suite | It needs Go, and goes only through the client's methods, which work around faults and so hide them. |
| Check at each node's start | It takes 1,400 requests, and a node must be able to start while the store is down. |
| **A command** | Chosen. It uses the nodes' methods where it can, and `store.Probe` for conditions, damaged bodies and the bucket's settings. |

A property fails if nodes can't do without it. It warns if they work around it, or if a setting mends it.

**What it found,** on loopback. A run took 5 to 12 s on a busy machine.

| store | plain bucket | with versioning, also |
| --- | --- | --- |
| MinIO 2025-01-20 | warns: lists no unfinished uploads by prefix | nothing more |
| SeaweedFS 4.18 | warns: **checks neither a CRC-32C nor the signed hash,** only an MD5 | **fails:** lists the `start-after` key itself, by the count of keys |
| Ceph 16.2.15 | warns: takes a wrong CRC; matches only bare ETags | **fails:** ignores `If-None-Match` |

The three in bold were new. `Put` had assumed that every store checks the signed hash. Versioning and a rule that expires objects were reported on all three.
Google's, R2's and Tigris's faults are known only from their documents, and were played by the proxy of `TestEachFaultIsNamedAndNothingIsLeft`, which breaks each property in turn.

**A wrong guess.** The first clean-up deleted every key that a check had named. In a bucket with versioning, that left 1,000 delete markers for keys that were gone already. It now ends by deleting the folder's versions.

**The estimates** are a model, and no measurement: the median PUT plus 15 ms, a HEAD and a read of the catalog more on a store that nodes must check, and half the gap between packs.

## The checksum that nodes send

At first SeaweedFS only got a warning and a setting, so by default it acknowledged a body that was damaged on the way.

| option | verdict |
| --- | --- |
| Send a CRC-32C and an MD5 | R2 documents no CRC-32C for whole objects, and whether Google takes one is not known. |
| Find out at each start what the store checks | It means sending damaged bodies on purpose, and an address may lead to several kinds of server. |
| **Send only an MD5, unless the store is Amazon's or the bundled one** | Chosen. Parts and bulk deletes already went to every store in that way. |

MD5 ran at 400 to 710 MB/s on one core of a busy machine, beside 1,300 to 1,600 for the signature's SHA-256 and about 20,000 for the CRC. So it adds about 0.1 ms to a pack of 64 KiB, and a sixth of a core for each 100 MB/s.
Such a store no longer gives a CRC back with a whole object, so only the files' own checksums guard a read. With the change, SeaweedFS 4.18 and MinIO refused the damaged body. Ceph was not run again.
