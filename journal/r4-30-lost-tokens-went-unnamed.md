# A restore did not say which tokens and namespaces it had lost

**How it showed.** Tokens and empty namespaces that were newer than the backup were gone after a restore, which could not say which.

**The cause.** Only the catalog knew of them.

**Why tokens are not brought back.** A note could be authenticated with the cluster's secret, so that nobody can plant one. But that a token has not been revoked since
is shown only by the absence of another note, and an absence cannot be authenticated. Whoever can write to the store could keep a token's note, put it back and delete the revocation's,
and so revive any token that there ever was. Today that reaches only the tokens of the operator's own backup. A chain of notes does not help, since its end can be cut off.

**The fix.** The store has an empty object with the name of each token, and of each namespace that an engine has created or given properties. `restore` names those that it does not have,
and needs no `--accept-loss` for them. The notes have no secret and no hash, and a false one only adds a line. The case `restore-does-not-name-lost-tokens` shows it.

**The cost.** One more request to the store for each change to a token or a namespace, which waits up to 2 s for it, and two listings in a restore.

**Still open.** Both are still lost (`TestALostCatalogIsExpectedToCostNewTokensAndEmptyNamespaces`). Namespaces could be brought back from notes that are ordered by the catalog's revision. That was not tried.
Nothing is named if its note could not be stored, if an earlier release made it, or if the backup has an older one of that name which was not revoked, as with a namespace whose properties have changed.

**The attack** found that `restore` asked for a revoked token to be made again, if the store had been down at the revocation. Its name now goes whenever the revocation is noted (`restore-asks-for-a-revoked-token-again`).
It still stays if the node stops before that, or if only the deletion fails. Odd names, `..` in a path, `verify`, and a start on a store with these notes all held on real processes. With a paused store a request got its 504 within 4 s.
