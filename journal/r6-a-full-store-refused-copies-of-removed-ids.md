# A full store refused the checkpoint after a delete

**Who found it.** The case `a-full-disk-is-kept-full-by-a-published-table`, which still failed once publications were let through. No release had this bug.

**The cause.** A checkpoint stores a copy of the removed ids under `removed-copies/`. The pattern of the keys that may use the reserve allowed only letters in a folder's name.

**The fix.** The pattern allows any name.

**The tests** are that case and `TestMaintenanceKeysDoNotDependOnTheClustersPrefix`.

**What it costs.** Nothing.
