# What erasure still can't reach

A review listed the faults that put erasure off. [A lost record](r6-a-lost-record-kept-every-pack.md), [failing publishing](r6-failing-publishing-kept-values.md) and [leftovers](r6-leftovers-outlived-erasure.md) have entries of their own.

| what | why no node can or may erase it | what says so |
| --- | --- | --- |
| A pack store that is away | Nothing reaches it. Its packs go when it returns. | `TurntablePackStoreAway`, after ten minutes |
| A replaced pack store | It is no longer the cluster's, and is often dead. If it lives, it has the second copies that the new one still lacks. | the command's last line |
| A bucket's versions | The operator has asked the bucket to keep what is deleted. A delete marker does not say who left it, so a sweep could take the only copy of a file that was deleted by mistake. | a new warning in the log, from the first 20 pages of versions |
| Copies that a restore sets aside late in a round | They are the only copies of the rows that it gave up, and may be too damaged to rewrite. Any time that the operator gets for them is too long for a value whose deadline is nearer. They go after half a period. | `TurntableErasureOverdue`, but only if the round is late too |
| Earlier releases' `set-aside/` folders | Those releases promised to leave them alone. | `verify` fails |
| Epochs of unknown length, after a restore without a backup | Only a clock could say that their time is up, and no clock alone may erase. | nothing |
| Expiry, when one clock of two is slow | See below. | `TurntableMaintenanceFailing`, which is new |

**Two clocks.** A node that agrees with the store against its only peer sees the same in two worlds: the peer is slow, or the machine that it shares with the store is fast. To expire in the first loses young rows in the second.
So it still goes by the slower clock. But a difference of over an hour now counts as a failure of the expiry, which used to pass in silence (`TestATieThatHoldsExpiryBackIsNamed`).

## Digests of writes, and load notes: open

Whoever reads the bucket can confirm a guess by those. [Keying them was tried.](r6-keyed-digests.md)
