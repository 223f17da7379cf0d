# A paused leader of the catalog was blamed on the store

**How it showed.** On another store than the bundled one or Amazon S3, the catalog's leader was paused. Eleven writes got 503 "cannot use the store", where they would only have waited.

**The cause.** There [each upload is followed by a check](r4-30-store-restart-went-unseen.md) that reads the catalog. So was the empty upload by which a node probes the store, and two failed probes make it refuse writes.

**The fix.** Nothing relies on a probe's object, so it skips that check, unless the last check found the store old (`store.Probing`). Every other upload is checked as before.
The cost: a node on an old store learns that from its first real upload, and no longer from a probe.

**The test.** The case `a-paused-catalog-leader-is-blamed-on-the-store`.
