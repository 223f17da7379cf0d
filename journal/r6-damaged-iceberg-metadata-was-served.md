# A flipped bit in Iceberg metadata was served

**Found by** the independent test of the listed bugs.

**How it showed.** On a store without checksums, one bit changed a field's id. A node served that schema, and PyIceberg read null for 100.

**The cause.** A node checked only that the stored publication was JSON.

**The fix.** The file has a checksum of the publication, and one that fails it is made again. Older nodes pass over that member, so it needs no new format. Files that engines read straight from the bucket still have only the store's checksums.

**The tests.** The case `a-flipped-bit-in-iceberg-metadata-is-served`.
