# Tickets and the line for a turn

**Problem.** Ricart-Agrawala is twenty lines when the set of nodes is fixed and messages arrive once and in order.
Ours is neither. The one other system we know that uses it over a table format lost acknowledgments in three
different ways, all in the bookkeeping between deferring and releasing.

## Decisions

**One `turn.Line` for each table, with one place that sends acknowledgments.** A claim is always recorded as deferred
first. Every change of state then ends in `settle`, which acknowledges whatever there is no more reason to defer.
There is no second path for a race to fall between.

**An acknowledgment names the ticket that it answers**, and claims are simply sent again every 500 ms until answered.
So loss, repeats and reordering need no sequence numbers, and the mesh may drop whatever it likes.

**The counter is per table.** A counter for the whole node would spare a joiner a wasted claim now and then, but it
makes one table's tickets depend on another's traffic, which is harder to read in a history and in a failing seed.
The price: after a whole cluster restarts, the first claim on each table is below the ticket in its head. The holder
sees that when it loads the table, and claims again.

## The joiner

A node joins while others hold turns that it never acknowledged, and its first ticket may be lower than theirs.

| option | verdict |
| --- | --- |
| The joiner is taken to have acknowledged everything before its join | Breaks the rule that no node decides by itself that a peer has answered. |
| A handshake with every member before the joiner may claim | A second protocol, with its own failures. |
| **A holder that learns of a joiner no longer holds, until the joiner acknowledges too** | Chosen. The two tickets are then compared like any others, and the pairwise argument for exclusion is unchanged. |

The first sketch kept the textbook rule "defer everything while you hold". It deadlocks on paper: the holder waits for the
joiner's acknowledgment, and the joiner, with the lower ticket, for the holder's. So a node defers a lower ticket only
while a swap is actually in flight. The catalog covers the moment before the holder hears of the join, since the swap
names its view ([fencing](1-fencing.md)). The model in `spec/` fails without either rule.

A join therefore costs each held table one round trip to the joiner, and refuses the swaps in flight at that instant.

## Acknowledgments carry the head

A new holder must know the head. Reading it inside the turn would double a classic turn. So each acknowledgment says
the newest version that its sender knows, and the one sent on release carries the record just made. The last holder is
among those who acknowledge, so the new one can tell that it is up to date without asking. If the last holder died
instead, the view changed, and that forces a read. This is why no swap is refused for a moved head unless something
failed: the benchmark counted none in any run without faults.
