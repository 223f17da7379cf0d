# A restore from a copy of the store revived a token

**Found by** the test of the operator's tools. An admin token that was revoked after the copy worked again, and the restore spoke only of writes and deletes.

**The cause.** Only a gap inside the settings log left tokens out. A store that ends before the failure has one at its end.

**The fix.** If the store's evidence ends before `--failed-at`, and no backup or catalog is from that time, all tokens are left out. Without the flag the store is not known to be old, and the manual lets `--accept-loss` go on, so the loss then only names the tokens.

**The test** is `a-restore-from-a-copy-revives-a-token-and-does-not-say-so`.

**The cost.** All tokens must then be made again. If the catalog is lost again before a node has run, the next restore finds them in the log.
