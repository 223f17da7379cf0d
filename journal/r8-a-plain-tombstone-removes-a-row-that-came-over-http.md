# A plain tombstone removed a row that came over HTTP

**Found by** the review of known bugs.

**How it showed.** Orders were loaded over HTTP, and their topic was keyed by customers. The tombstone for customer 42 removed order 42.

**The cause.** Where no row showed otherwise, a plain key was taken for the table's key.

**The fix.** A topic has [one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md). A plain key is refused until an admin has stated it.

**The test** is `a-plain-tombstone-removes-a-row-that-came-over-http`, and `TestATombstoneRemovesItsRowOrIsRefused`, which now tries each key in every spelling.

**The cost.** Such producers need `topic set --keys`.
