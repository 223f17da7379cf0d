# With pack stores, a full main store stopped a restore

**Who found it.** The independent test that checks recorded requests. `restore` failed with 507, so no node could run until the disk grew.

**The cause.** To tell the stores apart, it put a scratch object with a body into each, and a full store takes only empty ones.

**The fix.** The main store's scratch object is empty. The others, and the note of where the packs are, may use the reserve.

**The tests** are `a-full-main-store-stops-a-restore-with-pack-stores` and `TestPackStoresAreVettedBesideAFullMainStore`.

**What it costs.** Nothing. A restore still needs 16 MiB free.
