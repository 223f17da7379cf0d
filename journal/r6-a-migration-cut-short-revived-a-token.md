# A migration that was cut short could revive a token

**Found by** a review of [the journal](r5-leaving-format-3.md).

**How it showed.** A node crashed between raising format 3 and noting a last revocation in the store. A restore from an older backup brought that token back.

**The cause.** Only the node that raised the format made those notes.

**The fix.** Each node that starts at format 4 makes any that are missing. That costs one listing, if any token has been revoked.

**The tests.** The case `a-migration-that-is-cut-short-revives-a-token`.
