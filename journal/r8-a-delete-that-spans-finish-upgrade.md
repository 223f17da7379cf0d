# A delete that spanned finish-upgrade left keys in a rebuilt copy

**Found by** the test of the operator's tools. A slow delete landed after `finish-upgrade` without tombstones, so a copy that was begun after the upgrade kept its key.

**Cause.** A removal asked for the format once, before it stored its marker, and no holder checked.

**Fix.** At format 8 the holder calls a keyed table's delete or expiry stale if it has no tombstones and is not marked as giving them up. A delete then starts again by itself. Under format 7 the holder can't tell, since the previous release marks nothing.
So the origin also asks again just before it sends. That is the only check for an engine's update, which may rightly have no tombstones.

**Test.** `a-delete-that-spans-finish-upgrade-leaves-keys-in-a-rebuilt-copy`. It costs nothing outside an upgrade.
