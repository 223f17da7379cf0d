# The graves' secret stays in the store

**The problem.** A table with `newest_by` remembers a removed key by a keyed digest, and the digest's secret is stored in the same object. Whoever reads it can test guesses, and learn that a key was removed, with its `newest_by` and a version.
For keys such as phone numbers, that is as good as a list.

**Why no key can be kept from the store.** A restore needs only the store, and may have a new cluster secret. Afterwards a late row of a removed key must still stay out.
So the store alone must answer "was this key removed?", and whoever copies it can ask the same. Nothing was built.

| option | why not |
| --- | --- |
| Derive the secret from the cluster's | A change of that secret would forget every removal, and late rows would bring keys back. The digests can't be made again, since the keys are erased. |
| Keep it only in the catalog | A lost catalog would do the same. |
| Keep it in the catalog, with a copy in the store that the cluster's secret seals | That survives either event, but not a restore with a new secret, nor a lost catalog before the copy is sealed again. Today a lost secret costs only tokens. It would then cost right answers or the table. |
| Short digests, so that a guess proves little | A collision would hide another key's rows. |

**What limits it.** Graves are in packs, manifests and `removed/`. The keys that engines get reach only `data/` and `iceberg/`. A table without `newest_by` has no graves, and a delete or an expiry makes none.
