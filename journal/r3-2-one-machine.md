# One state machine for the write path

**Problem.** The simulator ran `upload` and `commit`, but had its own copy of the code between them. So removing `Covers`, our own fix for a double landing,
failed no test. `commit.group` had 32 fields and 71 methods, all in reach of each other. The store was judged in four places, and one of them
let a holder whose GETs failed keep its turn for a minute.

## What is pure now

Package `machine` has the sessions, the step from upload to commit, the state of the store, and fitness. `write/driver.go` only carries out effects, and so does the
simulator's `process.go`. The Kafka door's ordering is a pure package too, which the simulator runs under model producers. That found a doubled batch in its first 600 seeds.

| who runs the machine | why, or why not |
| --- | --- |
| Whoever has an event, under a lock, as before | It saves a hop. But a peer's messages and a change of view then queue with every client for that lock. Ticks took up to 236 ms in floods. |
| A lock for each group | The groups share the roles and the trial swap, and the uploader is as busy as any group. |
| **One goroutine, and a channel of events** | Chosen. Events are served in order of arrival, and the driver has no lock at all. |

`member` stays a machine of its own, since a ping must never wait for a write.

## Answers wait for the catalog's next word

A holder may have been replaced without knowing it. A swap that lands proves its copy of a table to have been current, but a repeat makes no swap.
So each repeat read the catalog at its origin, and three repeats in ten tripled the catalog's CPU. Changes that did not fit had a flag, `doubted`, and a fenced node a rule of its own.

| option | why, or why not |
| --- | --- |
| Origins share their reads | With 48 nodes and 400 tables, nearly every repeat is alone on its node. |
| The holder reads its group's head, for all that wait | It would be as many reads as there are swaps. |
| **Any answer but "landed" waits until a request sent after its arrival has been answered** | Chosen. That is Raft's read index. Under load the request is the next swap, so a repeat costs nothing. It replaced all three special cases. |

## The store

Reads and writes are each watched by the same few lines: a request that is late or fails starts probes, and any success ends them. The worse of the two is the state:
well, throttled, late or lost. Time is counted in ticks, so that a pause of the node is not held against the store.

We worked out that a fixed 250 ms for "late" would move each turn every ten seconds under a store whose median is 300 ms. Keeping a node unfit for some seconds would have made that worse,
not better. So "late" is relative to what probes usually take.

## Unfit, in one sense

There were four ways for a node to shed work: invitations to claim, a `reluctant` flag to decline them, refusals of uploads, and a broadcast for Kafka's metadata.
Now an unfit node tells every peer, and each derives the successors, the uploaders and the Kafka brokers from the same list. Invitations are gone: the successor simply claims.
A peer acts on a notice only once its own next probe has come back, or a store that fails for everyone would send the turns round the cluster.

## What we designed and did not build

We meant to replace the announcement of backlogs by letting a holder refuse a write for certain. That needs proof that no other copy of the forward can land: numbered forwards, and a window against replays.
It would have been no shorter, and writes in flight at a change of holder would get 504 where `TestAStuckTableIsBoundedAndTakesNoOtherDown` demands 429. So the announcement stays.
Its second use, for a table whose index can't be read, went: those writes now count only against their own table.

## Wrong guesses

- We expected the rewrite itself to make the path shorter. It made it 200 lines longer at first, because the parts each need a type and a comment. The lines came out of `admission` and `upload`.
- A write was marked as blocked by whichever node said so last. In classic turns that was a node ahead in the line, and the mark was lost (seed 298).
