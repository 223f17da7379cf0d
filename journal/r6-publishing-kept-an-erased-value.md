# Publishing just after an erasure kept the erased value

**Found by** the independent test of engines.

**How it showed.** A table was published a few epochs after a row was erased. The file with that row stayed for all of `keep`.

**The cause.** The newest base began to last, but only lasting bases noted which removed values their files held.

**The fix.** Every base notes that. One from an earlier release counts as overdue.

**The tests.** The case `publishing-just-after-an-erasure-keeps-the-erased-value`.
