# A restore that lost nothing made offsets jump

**Who found it.** An independent check of the clients' record.

**How it showed.** The third record of a table with a retention rule got the offset 25,771,000,002.

**The cause.** Such a table [gets a new generation](r6-retention-needs-a-new-generation.md), since the log may lack an expiry, and every new generation came with a jump.

**The fix.** An expiry gives out no offset, so that reason alone makes no jump.

**The test** is `a-restore-that-loses-nothing-makes-offsets-jump`. It costs nothing.
