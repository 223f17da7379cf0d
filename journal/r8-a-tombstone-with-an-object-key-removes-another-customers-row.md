# A tombstone with an object as its key removed another customer's row

**Found by** the independent test of clients.

**How it showed.** Orders had their customer's `{"id": 42}` as their key. That customer's tombstone removed order 42.

**The cause.** Only plain keys were checked against anything.

**The fix.** Each record is held to its key. The first that names another row shuts out its topic's tombstones before it lands: see [one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md).

**The test** is `a-tombstone-with-an-object-key-removes-another-customers-row`, `TestATombstoneForSomethingElseRemovesNoRow` and `holds-a-topics-keys-outlive-a-promotion-and-a-restore`.

**The cost.** About half a microsecond for each record whose key is an object.
