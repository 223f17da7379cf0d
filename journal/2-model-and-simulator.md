# A model and a simulator, and how we know that they can fail

**Problem.** The races that matter here (a swap that arrives after its sender's eviction, a joiner's
claim crossing an older one) need a handful of events in one order. Real processes rarely hit them and never twice.

## The model: Promela

TLA+ would have read better, but spin is one Debian package and compiles each search to C.
`spec/README.md` describes the result. What we learnt on the way:

- **The first model didn't finish** a search with one join and one eviction (over 6.7 million states at 20 s).
  Treating a crash as "a fenced node that takes no more steps", and testing for rest with `enabled()`, gave 4.7
  million. Letting a refused holder keep its turn, as the code does, gave 193,000: ticket counters were most of the state.
- **Liveness is an assertion at rest**, not a temporal formula. Every run is finite, so that is as strong, and needs no search for cycles.
- **It found no bug in the design.** It did show two things that the code must do, and does: a
  hand-in from a node not yet in the holder's view has to wait like a claim, and hand-ins must be repeated even
  on a network that loses nothing, because a node drops them while it believes that a higher ticket is alive.
- CI runs 10 searches that must hold (17 million states) and 34 that must fail, in 2 min 20 s of CPU. The 8 of `make model-deep` (60
  million states) also hold.

## The simulator

We chose scripts as its only input. A seed first draws a script and then plays it, so random runs and written ones
share one interpreter, and a failure reads as a few lines. The other way, drawing each fault inside the
event loop, is less code, but leaves only a trace of thousands of lines to read.

Time bounds were the hard part. Under overlapping faults "a failed peer delays others by at most 15 s" has no
clear start. So there are three kinds of run: calm ones, in which nothing may be evicted or refused; one
fault in a healthy cluster, with everything that is promised about that fault; and storms, where the 15 s
count from the last change and safety is checked throughout.

A seed costs about 5 ms of CPU. We didn't run package `node` itself under virtual time: its goroutines and
locks would cost exact replay. The price is that `test/sim/process.go` imitates it and has to be kept in step.

**What it found** is in [2-bugs-found.md](2-bugs-found.md): four bugs, all in the time bounds, none in safety.
We had expected safety bugs in shared turns.

**A million seeds** (1 to 1,000,000; two thirds shared turns, one third classic) took 25 minutes and 103 of CPU on a
busy machine. They held 202 million tries, 99 million versions, 1.9 million evictions, 1.4 million refused swaps and 528,000
late ones. One failed: seed 804020, in which two nodes whose commits hung kept the turn between them for over 15 s.
With that fixed (04c36a8 and the change of 69e58f5), the same million passed, in 19 minutes. Run again after later changes to
membership, two failed (694616 and 812172: a lone survivor still on probation). With that fixed in `f49a356`, the last change to the machines, all passed.

## Can it fail?

Ten bugs planted around the machines are a standing test. Once, we also changed the machines' own
source, 44 times, one guard each (with `go test -overlay`; not kept, since such edits rot). `make sim` caught 33, and all but two of those within the 200
seeds of `make test`. Four of the survivors were gaps, now closed:

| survivor | what was missing |
| --- | --- |
| acknowledging during a swap | a swap in flight didn't count as holding the turn |
| giving up the old ticket at a renewal | a script that times writes while a renewal waits for a dead peer |
| no reload after an eviction | an expectation that no swap is refused for a moved head |
| hand-ins never repeated | a script that loses one; losing patience after 2.5 s hid it |

Seven still survive. As far as we can see by reading, each is harmless or covered by a second guard, but no test shows that they are needed:

- keeping a dead peer's deferred claim;
- taking a record from an acknowledgment during a swap;
- adopting an older set of archived names;
- judging a closed epoch by the node's epoch and not the ledger's, and turning down a change without a second
  look (a holder's ledger was never behind at that point);
- answering a claim from outside the view (the node has no address to send the answer to; the model shows the need);
- not forgetting silence after a pause (the roll call that follows hears everyone).
