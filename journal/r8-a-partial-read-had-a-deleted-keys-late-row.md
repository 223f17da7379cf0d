# A partial read beside a lost pack had a deleted key's late row

**Found by** a review of the known bugs. With `partial=true`, a keyed table's changes had a late row of a key whose deleted winner was in a lost pack.

**Cause.** The read learns which keys were deleted from the deleted rows. If those could not be read, it went on without them.

**Fix.** It then takes the keys from the deletes' tombstones, and leaves out every earlier row of those. To fail the read instead would have ended the only way to rescue the changes after a lost pack.
A delete without tombstones still names no keys, and only `partial=true` reads past one.

**Test.** `a-partial-read-beside-a-lost-pack-has-a-deleted-keys-late-row`. It costs nothing without damage.
