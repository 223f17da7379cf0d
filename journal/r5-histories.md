# Each history of the catalog has an id

## The problem

A write was acknowledged once the store had a stamp of its swap, and nodes refused a catalog that lacked a stamped swap. But nodes look for stamps only before they accept a catalog.
A stamp that is stored after that look proves nothing. Take a node that is frozen before its stamp is stored, while the catalog comes back from a snapshot of a moment earlier.
The others rightly accept that catalog, and give the same revisions and versions to other writes. Five cases, `forgotten-history-*`, showed what followed at `52f489f5`:

- The node woke, got a stamp, and answered 200 for a write that the table did not have. It did so whether its old stamp arrived late or it stored a new one.
- A late stamp made the nodes refuse the catalog that they had just accepted.
- A restore found two records of one version and dropped all later writes, or preferred the longer, forgotten history and emptied the table.

All have one cause: a revision was taken to name one state of the catalog, and it can name two.

## The rules

[The model](../spec/history.pml) came first. It holds in 8,034,785 states with two nodes and two restarts, and fails without each of eleven guards. They come to four rules.

1. **A node that accepts the catalog begins a new history,** unless another has moved the catalog meanwhile. A crash can't be told from a snapshot, so both get one.
   The look at the store and that transaction must reach the same life of the catalog (`catalog.InOneLife`).
2. **Every transaction compares the history.** A node that has seen what the new one lacks starts afresh. Peers' messages name their history too.
3. **A stamp counts once it is confirmed:** the catalog, asked after the stamp was durable, is still in the stamp's history. Whoever begins the next history will then find that stamp.
4. **The store has a note of each fork before any stamp of its history.** A restore passes over what an earlier history did beyond a fork, in the log or in a backup.

A history forks at the last key that only an admitted node writes. The catalog's own revision would not do, since `--bump-revision` raises it past what was forgotten.
Manifests, saved tails and notes of new tables name no history. They are written only from what has a confirmed stamp, as a reader's answer is.

## Options

None of the others was built. The model has the first two.

| option | why not |
| --- | --- |
| Ids alone, without the confirmation | A woken node answers before it hears of the new history. Without `confirm_after_put` the model loses a write after 22,967 states. |
| The confirmation alone, with no new history | Late stamps still mislead a restore. Without `new_history` the model fails after 891 states. |
| Ask the catalog only after a pause that a clock has shown | Safety may not rest on a clock, and a suspended machine's need not advance. |
| Conditional PUTs that fence the old history | Each pack has a key of its own, so there is nothing to compare. |

## The cost

Each answer waits for one more read of the catalog, after the stamp. One read serves all the writes of a node that a stamp covers. It was not timed by itself.
There is one more kind of stored object, `histories/`, and two more keys in the catalog.

## What it does not cover

- At format 4 no history is begun, because nodes of `52f489f5` would not compare it. Nor is one with `--trust-catalog`.
- A catalog that is full takes no transaction that writes, so nodes accept it without a new history. A crowded one gets checkpoints without their stamps, since it needs them to make room.
- The simulator confirms stamps, but its catalog never goes back.
