# An old, empty or copied store took writes

**How it showed.** The store restarted on a snapshot, or a node was given a copy of the bucket. Writes and checkpoints went there. With the right disk back they were missing,
and garbage collection deleted the packs that the misplaced checkpoint had replaced. A server other than the bundled one took writes on an empty disk for a second.

**The cause.** The only test of a store was the cluster-id object, which every snapshot has, and only the bundled store made a PUT depend on it.

**The fix and its cost.** The newest rollback marker is recorded in the catalog, and is the object that looks, uploads and deletes require (`rollback/age.go`, `store/require.go`).
A starting node asks the members for a fresh marker, and must find it in its own store. A stopping node records one more.

- Speed: on a server other than Amazon S3 and the bundled store, each upload is followed by a HEAD, which every write waits for. A check for each new connection would be
  cheaper, but a proxy keeps its connections while the disk behind it changes. The cluster makes one more catalog write every 2 s, and each node one more read.
- Availability: a start takes up to half a second longer, and 2 s if the view's other members are dead.
- Format: two catalog keys and a count in markers' names, under format 4.

A snapshot that was taken after the last recorded marker [takes another check](r4-30-store-snapshot-of-the-last-moment.md).

**The tests.** `TestAnOldStoreIsRefusedUntilTheRightOneIsBack`, `TestANodeOnAFreshCopyOfTheStoreIsRefused`, `TestNoStoreIsTrustedWithUploadsOrDeletesWithoutTheRequiredObject`,
`TestANodeRefusesASnapshotOfTheStoreFromJustBeforeItStopped`, and the cases `old-store-disk-*`, `foreign-store-back-empty-loses-writes` and `node-on-a-copy-of-the-store-loses-writes`.

**The attack.** The fix had caused a new bug: the loss of one empty object, the recorded marker, made the right store look old, and stopped the cluster until a `restore`.
Now each marker gets a spare before it is recorded, and whoever misses the marker but finds its spare puts it again. That costs one more PUT every 2 s, or $6.50 a month on S3, at format 4.
The tests are `one-lost-marker-stops-the-cluster`, `TestTheRecordedMarkerIsPutAgainIfItAloneIsLost` and `TestARecordedMarkerCostsAListingAndTwoPuts`.
Hundreds of kills, pauses and copies of the store, the catalog and the nodes under load raised no false alarm, and neither did a move to another bucket.
