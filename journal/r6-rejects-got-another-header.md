# Deleting one CSV reject gave the rest another write's header

**Who found it.** The independent test of the core. Saved and loaded, payer and payee were swapped.

**The cause.** Only a write's first reject has the header, and the command carried the last one over from write to write.

**The fix.** It forgets the header at each new write. `--records` then fails, and `--resend` leaves those rejects.

**The tests.** `deleting-one-csv-reject-gives-the-rest-another-header`.

**What it costs, and what is left.** The header is gone with its reject, and must be added by hand.
