# A bucket that was copied object by object passed for the latest

**Who found it.** The second independent test of the operator's tools. With the right `--failed-at`, a restore on a copy that was 25 s old named no loss, and left 1 of 26 acknowledged rows.

**The cause.** A store's evidence was the age of its markers in a listing, which copying renews.

**The fix.** A marker's body holds the time by the store's clock, and so does an object beside each pack store's notes. If the store took the last one over 3 s after that time, the store is a copy: the time in the body counts, and the store does not vouch for itself. Earlier releases ignore both, so this needs no new format.

**What is left.** The markers of earlier releases hold no time. Nor do those in a full bundled store, which takes only empty objects.

**The tests** are `restore-takes-a-synced-copy-for-the-latest-store` and `TestACopyIsAsOldAsItsLastObjectSays`.

**What it costs.** One more PUT into each pack store every two seconds, and a reading of the clock for each answer of a store.
