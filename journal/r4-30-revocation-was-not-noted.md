# A revocation was acknowledged that only the catalog knew of

**How it showed.** A token was revoked while the store was down, and its node stopped before the store was back. The catalog was then lost, and a restore revived the token without a word.

**The cause.** The answer did not depend on whether the note for a restore had been stored.

**The fix and its cost.** A revocation must work while the store is down, so it still takes effect at once, and the node still keeps trying to store the note. But it is acknowledged only with the note.
Otherwise the answer is 504 `revocation_not_noted`, which says to take a new backup. The Go client and the command do not repeat it, since a repeat finds no such token.
If that advice is not followed and the node stops, a restore still revives the token: nothing that survives knows of the revocation.

**The tests.** The case `restore-revives-a-token-revoked-while-the-store-was-down`, and `TestARevocationThatCannotBeNotedIsInForceButNotAcknowledged`.
