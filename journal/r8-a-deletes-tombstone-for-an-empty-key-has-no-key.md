# A delete's tombstone for an empty key had no key

**Found by** the independent test of clients.

**How it showed.** A compacted topic's consumer got a tombstone with a null key, and kept the deleted record.

**The cause.** `Vector.Bytes` returned nil if all of a vector's values were empty, and nil is a null to a Kafka record.

**The fix.** It never returns nil, so no caller can make that mistake.

**The test** is `a-deletes-tombstone-for-an-empty-key-has-no-key`.

**The cost.** One comparison in that function, which was not measured.
