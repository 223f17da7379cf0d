# A wave of quiet tables' checkpoints

## The problem

In the tenth minute of a peak day on twelve machines, checkpoints rose from 30 a second to 300, for 20 s. The hot group's holder fell behind then, and did not recover. A second wave came four minutes later, with no load.

Jitter already spreads tables that began together, over minutes. So these did not grow old together. Both waves began on a whole minute, while the catalog's room was between 60% and 85% full.
That figure is renewed once a minute, and the slowdown of short tails follows it at once. We take that step for the cause. No metric has the slowdown, so that is an inference.

## The options

| option | verdict |
| --- | --- |
| More jitter | Not built. It does nothing for a bound that falls. |
| Let the slowdown fall slowly | Not built. How many tails that makes due in a second depends on their ages. |
| **Bound the rate of short tails' checkpoints** | Chosen, at 1.5 times what their age would cost with no slowdown. It holds whatever made them due. |

In virtual time, with 4,600 tables on one node and room that gets short in one step, the busiest 10 s had 1,600 checkpoints, which is all that its slots allow. Now they have 571, and all are made within two minutes.
For 10,000 tables the bound is 100 a second. It has not been tried on real machines.

A tail that is long, full or urgent does not wait. Nor does any while the catalog is nearly full, or while packs have a single copy.
