# Uploads that were never sent stopped all writes

**How it showed.** One thread announced uploads to its own staging folder and hung up. 172 of 182 writes to another table got 503, with 69 GB free.

**The cause.** A put took its announced size off the free space at once, and that stood until the next measurement.

**The fix.** Space is taken as bytes are written. So when several large puts each fit alone and not together, one now fails midway rather than at its start.

**The tests.** `TestBytesThatNeverComeTakeNoSpace`, and the case `empty-uploads-stop-all-writes`.
