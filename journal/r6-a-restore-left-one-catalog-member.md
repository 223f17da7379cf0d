# A restore left a local cluster one catalog member

**Found by** the independent test of the operator's tools.

**How it showed.** After the documented `restore --dir`, `up --catalog-members 3` refused its own directory.

**The cause.** The number came from the members' folders, which had been removed.

**The fix.** `up` notes it in `DIR/members`.

**The tests.** The case `a-restore-leaves-a-local-cluster-one-catalog-member`.
