# An empty catalog member started as its removed self

**Who found it.** It was [a known issue](r4-30-an-empty-member-exits.md).

**The cause.** etcd takes its id from the first member that lists the members, even one that is cut off and behind.

**The fix.** A member gives that list only after a linearizable read, so the empty one asks the next. Starting again by itself would not do, since it would ask the same member first.

**The test** is `an-empty-member-starts-as-its-removed-self`.

**The cost.** Up to 3 s for each member that has lost its leader and does not know yet.
