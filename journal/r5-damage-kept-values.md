# One table's damage kept other tables' deleted values

A damaged pack now goes after two periods of erasure, and a damaged version record no longer stops the collection of packs.

**A damaged pack.** A write that failed its checksum got no copy under `salvage/`, so its pack stayed for ever, with other tables' rows in it.
Now the bytes that each store gives in the write's place are copied unchecked, and the pack goes. The copies have keys that no read turns to, so the write counts as lost, and a sound pack can still be put back.

The danger is to delete a sound pack that only looks damaged. So every pack store must answer, two marks must get the same bytes, and their copy must read back the same.

The first version read whole packs, and waited on any error. But the bundled store refuses to serve bytes that have rotted on its disk, which is the likeliest damage of all, so that pack would have stayed.
Such a refusal now counts as an empty copy. A checksum that fails on the way does not. This gives up bytes that only a person with the store's disk could have reached.

**A damaged record.** It may refer to any pack, so every mark failed, and no pack of any table was deleted.

- To keep only the packs of the epochs between its neighbours would still leak those, and bounds nothing if the record is the newest. That was not built.
- The collector now takes the record from the version log, and saves it with the rest of the tail, so that a restore still finds it. It searches once for each record, oldest parts first.

It accepts only parts from since the last restore, which may have given the version to another write. Without a copy it deletes no pack, as before, and the alert on failing maintenance fires.
