# Checking what clients saw

`internal/history` knows only the public API, so it holds for any way of taking turns, and it runs after
every benchmark, not only after faults.

## Order: a sweep, with Porcupine as its examiner

The history names each write's version, so linearizability needs no search: whatever begins after
version V was acknowledged or read must be above V, or for a read at least V. That is two sorts.

| versions, two writes each | sweep | Porcupine |
| --- | --- | --- |
| 5,000 | 16 ms | 17 ms |
| 20,000 | 31 ms | 126 ms |
| 50,000 | 72 ms | 403 ms |

One run each, on a busy machine. I had guessed that Porcupine would be hopeless at these sizes, and it is
not. The sweep stays because it names the two operations that contradict each other, where Porcupine says
"no", and because Porcupine keeps a bit set of all operations for each state, which is quadratic: some 9 GB,
by arithmetic, for a hot table's half hour. A test has both judge 5,000 random histories, and they must agree.

## Rows: sums, not sets

A read keeps a count and a sum of hashes of its rows. The checker makes prefix sums along the final
history, so any read, during the run or after, is checked by one subtraction, and memory does not grow with
rows. The price is a vaguer message: a range of versions, not the write.

## Two promises that retries hide

- **A refused try never lands.** If it did, the client's retry would just be told "duplicate". So that
  answer is a violation when no other try could have landed, and in fault runs one refused write in eight is
  not retried at all.
- **Other writers wait at most 15 s.** My first measure was the longest wait of a write until it turned
  to a victim. With two thirds of the nodes down, a refused write does that on its next try, so survivors
  could have refused for a minute unseen. It now also measures each healthy node from a failed try to its next
  acknowledgment. The first measure had a second flaw, which the 48-node runs showed as pairs of identical
  stalls: a write due just before a fault was charged to the fault before it too.

Faults last 20 s so that undoing one cannot be what ends a stall within the 15.

## Can it fail?

`TestPlantedBugsAreCaught` runs the real generator and checker against a fake cluster with each of 14
bugs: lost, doubled (three ways), partial, damaged, misplaced, reordered and stale writes, a gap, a falling
ticket, a refused try that lands, a conflict, and a claim left open.

All the real-process tests passed on their first run, which proves little. So I broke the real code five ways:

| change | caught by | as |
| --- | --- | --- |
| The swap does not compare the view | `TestHolderPausedJustBeforeItsSwap` | the paused holder's swap landed |
| The swap does not compare the head | `TestSwapDeliveredAfterItTimedOut` | both copies landed |
| The holder does not look for recent names | `TestRestartsFasterThanDetection` | a write in two versions |
| A refused swap is taken to have landed | the same | an acknowledged write lost |
| No one is ever evicted | `TestHolderPausedFor20SecondsAndWoken` | stalls of 21 and 25 s |

A signal sent at a random moment almost never falls between a decision and its swap. The tests in
`test/faults/swap_test.go` therefore put a gRPC proxy between one node and the catalog, which holds one swap
for the test to deliver when it likes. The shipped code has no hooks for this.

## What real processes on one machine cannot reach

Stepped clocks, since all processes share one; and peer messages that are repeated or reordered, since TCP
hides that (the firewall tests only drop packets and reset connections). The simulator covers those messages.
