# A late alteration landed after a later request had been answered

**Who found it.** The independent test of the clients, and the one that checked a record against every promise.

**How it showed.** A drop of a missing column was held up, and its retry was refused. The column was added and filled, and then the first attempt dropped it.
Likewise an attempt that a client had given up undid a later request for what was there already: a column, a table, a setting or a topic. The clients called that outcome unavailable.

**The cause.** Only a new generation turned a late attempt away. A refusal, an added column and a request that changes nothing all leave the generation alone.

**The fix** is in `catalog/supersede.go` and `write/alter/late.go`. The clients send the catalog's revision with alterations too. Each such request writes a key for its subject, and one that is older than that key changes nothing.
A swap does not compare that key, so an alteration leaves an intent with it. A later request waits 2 s for an intent to go, and otherwise ends the generation. Topics and new tokens compare the key in their own transactions.
While an attempt may still land, the clients give `ErrChangeUnknown` or `ChangeUnknown`.

| option | verdict |
| --- | --- |
| Make a version for every request that changes nothing | A job that adds its columns at each start would end all followers of its table. |
| Put the last field's id, or a count, into the generation's text | The first covers only columns. With the second, a description could not be used again after a refusal. |
| Let the client remember its open attempts | The command is a new process each time. |

**The tests** are `late-drop-of-a-missing-column-takes-a-new-one`, `late-alteration-undoes-one-that-changed-nothing`, test/repeats/superseded_test.go and `TestOnlyAnAlterationThatIsStuckCostsAGeneration`.

**What it costs.** An alteration takes one more round trip, and up to two more writes to the catalog. A node that dies in the middle of one can cost the next request 2 s and a generation.

**What is left.** A read or an append supersedes nothing, and nor does a request without a revision. A node that pauses after the check can still bring a table back or revoke a token's descendants.
`late-bare-change-undoes-a-later-one` still fails. Its late request has the same bytes as one that it needs to be taken, so demanding the generation fails it too, and would refuse every drop and rename from `curl`.
The age of the connection was weighed as evidence too, but not built. It says nothing on a connection that is kept open, or behind a proxy. And HTTP pools open connections ahead of need, so it would refuse requests that are not late.
