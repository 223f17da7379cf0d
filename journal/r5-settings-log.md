# Tokens, namespaces and settings outlive the catalog

## The problem

A lost catalog cost every token and empty namespace that was newer than the backup, and brought dropped namespaces back. The store had a note for each, but only of its name,
because a record that a restore believes would let whoever can write the bucket make a token. There were also notes of revocations and of shorter epochs, each with its own code.

## Options

Only the last was built.

| option | why, or why not |
| --- | --- |
| Entries in the version log's parts, at the ends of packs | Packs go within minutes, so a second, lasting form is needed anyway. A node that catches up reads tables' tails, and can't find a removed key that way. |
| One signed object for each token | A million tokens are a million PUTs, and a million GETs in a restore: three minutes at S3's 5,500 a second. A lost revocation can't be noticed. |
| A numbered log, with a counter in the catalog | Every change would conflict with every other, which the tokens' pages were made to avoid. |
| **Each transaction leaves a copy of its change in the catalog, and any node moves the copies to the store** | etcd's revisions order them. A node that dies halfway leaves nothing undone, and changes that come together share a part. |

The log carries the catalog's keys and values and does not know what they mean. So a transaction with a thousand tokens is one change, in whatever form the catalog keeps them.

## Rules that were not obvious

- **A part is stored only after its stamp is confirmed.** So it needs no [history](r5-histories.md), at the price of two waits for the store for each change.
- **An object that is not signed can only take away.** A restore with a new secret and an old backup thus keeps the backup's tokens, and still heeds later revocations.
- **A gap drops every earlier token,** since any may have been revoked in it. That is harsh, so each object is stored twice, and nodes replace a log that has lost a copy.
- **A record whose name leads elsewhere is removed.** A backup from format 4 and a log that gives the name to a new token would otherwise leave a token that works and can't be revoked.
- **Older backups no longer add tokens** once the store has a log. That rule would have revived those whose revocation a snapshot had absorbed. A test found the same for dropped namespaces.
- **Epochs keep their former length until the log has the change.** Stopping them would deadlock a full store, which needs epochs to make room.

## Figures

`names/tokens/`, `names/namespaces/` and `shorter-epochs/` are gone, and `settings/` is new. `revoked-tokens/` stays for format 4 and for a full store, where a revocation must still work.

These are single runs on a shared machine, at load averages of 40 to 320 on 32 cores. `go test ./internal/maintain/backup -run ManyTokens -v -tokens N` repeats them, with a store in memory.

| tokens | snapshot | to write it | to restore it |
| --- | --- | --- | --- |
| 10,000 | 3.9 MB | 0.11 s | not timed |
| 1,000,000 | 403 MB | 61 s, and 139 s in a second run | 59 s |

The snapshot's time grows faster than its size. The likely cause is that etcd counts all remaining keys for each page, which was not profiled. No request waits for a snapshot but `finish-upgrade`.
`TestManyTokensMadeThroughAllNodesAtOnce` took 39 s, against 33 s recorded before. It failed once, at a load average of 268, when etcd answered nothing for 2 s.

## What is left

Whoever can delete the newest objects of the log, in the minute before the catalog is lost, undoes those changes unnoticed. Deleting a note of a revocation did the same before, at any time.
A namespace that no engine has created is logged only by snapshots. If it is newer than the last one and all its tables are dropped, a restore leaves it out.
