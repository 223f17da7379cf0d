# An empty catalog member can exit at its start (open)

**How it showed.** A tester found it. One of five members was cut off from three others, but not from the fifth, which returned with an empty disk. That one ended with "this member was removed from the catalog",
at each start while the cut lasted. With two replacements at once, one can end with "member count is unequal". Nothing is lost.

**The cause.** A joining etcd reads the list of members from the first peer that answers. One that is behind still lists the former member at that address.

**No fix was tried,** for lack of time. The member could start again by itself after these two errors, which a supervisor does for it now.

**The test** is the long case `an-empty-member-starts-as-its-removed-self`, which is expected to fail.
