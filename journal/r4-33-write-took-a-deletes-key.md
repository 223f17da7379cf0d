# A write under a delete's key left the delete's outcome unknown

**How it showed.** An append with the body `a removal` used a key first. A delete under that key then got 504 "it has landed" for as long as the key was remembered, and removed nothing.

**The cause.** All deletes have the digest of that text, so the holder took the delete for a repeat of the write.

**The fix.** The delete gets 422, as after a write with any other body. It costs nothing.

**The tests.** The case `a-write-leaves-a-delete-unknown`.
