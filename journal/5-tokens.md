# Tokens

**Problem.** Tokens need rights, tables and revocation within seconds, and checking one must add nothing to a write.

| option | against it |
| --- | --- |
| Signed tokens | Revocation needs a shared list anyway. |
| Ask the catalog for each request | A catalog call in front of every write. |
| Watch a key for each token | A watch that has gone silent looks like "no change", so a cut-off node would honour a revoked token for ever. |
| **A copy in memory that expires** | All tokens are one value, so there is room for only some thousands. |

Using a copy that is a second old starts a refresh beside the request, which sends no value unless it changed. A copy over 5 s old is
not used, so revocation holds on a cut-off node too. The price is one catalog read in front of the first request after 5 s of idleness. An unknown
token forces a refresh, so a new one works everywhere at once; those are at most ten a second. If the refresh fails the answer is 503, not
401, since clients retry the one and give up on the other. A cluster that uses only the first admin token makes no calls at all.

Hashes are plain SHA-256: a token is 256 random bits, so a slow hash would protect nothing.

A test under a fake clock found that "refreshed no earlier than the request" was wrong when both read the same time: a new token was refused,
and a revoked one accepted by the node that had revoked it. It must be strictly later.
