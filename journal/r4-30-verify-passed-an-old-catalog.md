# `verify` passed a catalog that the nodes refused as old

**How it showed.** On a snapshot of the catalog that lacked 28 acknowledged writes, `verify` said "ok" and exited 0.

**The cause.** It checked each table by itself, and each was sound as of the snapshot.

**The fix.** It also compares the catalog with the store's markers and packs, as a starting node does. That costs two listings.

**The tests.** The case `verify-passes-an-old-catalog`.
