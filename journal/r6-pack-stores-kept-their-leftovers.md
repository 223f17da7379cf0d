# A pack store's leftovers outlived erasure

**Who found it.** An independent test of the operator's tools.

**How it showed.** Three deadlines after a delete, its value was still in a bundled pack store's `damaged-*` file.

**The cause.** [The sweep](r6-leftovers-outlived-erasure.md) went only to the main store.

**The fix.** It goes to each bundled pack store that is there, too.

**The test** is `a-pack-stores-leftovers-outlive-erasure`. **The cost** is three requests a sweep.
