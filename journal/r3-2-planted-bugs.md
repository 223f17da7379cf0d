# Planted bugs

An independent check took 291 rules out of `machine`, `commit` and `turn`, one at a time. **171 survived** their packages' tests,
200 drawn scripts and the shorter written ones. Among them were the bounds on a swap, on loads and on the queue, a swap's oldest epoch,
and taking the turn from a holder that ignores writes. The simulator checks the promises, so it misses a bound that small runs never reach,
and any rule for which a slower one stands in. Now 17 of those rules are gone, and each of the others has a patch and a test.

## How a bug is planted

| option | for | against |
| --- | --- | --- |
| Mutate every condition automatically | It misses nothing. | Most survivors mean nothing, and each costs a whole run of the simulator. |
| Switches in the shipped code | One build serves all. | Faults would ship. |
| **A patch that names its test** | The tree is untouched, and the list says which test guards which rule. About 280 take 14 minutes of CPU. | A patch must change with its line. Plain `go test ./test/planted` says so at once. |

The runner finds a hunk by its text, and so needs neither `git` nor `patch`. It first runs each test without the bug, since a failing test seems to catch everything.
That happened once while this list was made. A patch that names drawn scripts can stop being caught when the draws change; give it a direct test then.

## The rules that were deleted

Their removal failed no test, and 10,000 seeds and `TestStalls` pass without them. They were not measured on real processes.

| rule | what stands in for it |
| --- | --- |
| A swap or a load wakes its table's parked entries. | The next tick. A stream's write still follows its predecessor into the same swap. |
| A claim advances every group; a change of quorum makes a tick; a fenced node gives up at once. | The next tick. |
| A joiner is told of a backlog at once, and a backlog lapses between ticks. | The next announcement, or tick. |
| A joiner says after 500 ms that the holder has gone. | It claims for itself after 1.5 s. |
| A backlogged table is known to need a long load. | The first load says so. |
| A new session is told the epoch. | Its first load brings it. |
| A write that is found to have landed needs no check. | It waits for one, like every other answer. |
| Older lookups and older archived names are ignored. | They are still true, and the newer ones are asked for again. |
| The copies of queued tables are kept at each tick. | Loading does that. |
| Blocked classic writes stay at home; an unfit node relieves no one; a fenced node repeats no trial. | Nothing needs to. |

One deletion was wrong at first. Without the rule on older archived names, six seeds in 10,000 kept an erased table waiting for names. The same could happen
with that rule, more rarely, so the cause was fixed instead.

That is about 60 lines, where 150 were hoped for. Most of the other survivors guard a promise or a bound. The rest save a round trip or some CPU on the
path of a write, and were given a test because no benchmark was run to show that they could go.
