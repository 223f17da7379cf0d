# A revoked token's keys replaced the rows of its successor's commit

**How it showed.** A leaked token was revoked and made again under its name. The engine staged the row 1, the old keys put another file in its
place, and the commit got 200 with the row 666.

**The cause.** The staging prefix came from the token's name, and keys worked for 30 minutes whatever became of their token.

**The fix.** The prefix comes from a hash of the token, on any store. And keys from the bundled store carry that hash as their session's name.
Every node that sees a token go tells the store, and tries again until it has been heard. The store keeps a hidden note for 30 minutes, and refuses
those keys, the end of an upload that they have begun, and new keys. Another store is never sent that request, so there the keys still work until
they expire, and an `admin` token's can still replace DuckDB's delete files.

The prefix changes with format 4, since nodes must agree on it, and a statement that is under way at that moment is refused. The store gains one request,
which an older store refuses, and a session token gains a field, which it ignores. Each token now has keys of its own where like readers shared them.
A token that a restore brings back gets no keys until 30 minutes after its revocation.

**The tests.** `TestATokensSuccessorStagesElsewhere`, `TestEveryNodeTellsOfARevokedTokenThatCouldHaveKeys`,
`TestRevokedKeysStopWorkingEvenInTheMiddleOfAnUpload`, and the cases `revoked-keys-replace-next-tokens-rows` and `revoked-keys-stop-at-the-store`.
