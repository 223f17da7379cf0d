# A noisy tenant

## The problem

One token's flood made the other tokens' p99 2.4 to 3 times as long, although it was paced. In `make neighbours` it was 7 to 8 times, but that flooder shared the nodes' cores.

## Why

The pacer could allow no less than 192 writes under way for each GiB. At that floor it took the others' slow waits for the usual ones, and then tolerated 1.5 times those.
[An earlier try](r5-impatient-crowds.md#not-solved) lowered the floor and the tolerance for all, and held back clients that slowed no one.

## What was tried

A table that many tokens write to is paced as before, since it may be the cluster's main work. A token that dominates other tokens begins with the same allowance, which may then fall to an eighth, and the others' mean is held to 1.2 times the usual.
The step is squared, so that a harmless tenant grows as quickly as before. Larger writes keep room for a few at once: without that, 80 of 200 KiB took 9 s to begin.

| in virtual time | before | after |
| --- | --- | --- |
| the depots' p99 beside a flood of a narrow link, from 50 ms | 219 ms | 64 ms |
| what the flood got of that link | 96% | 95% |
| writes of two large tokens after all others have stopped, of 20,000 | 3,840 | over 18,000 |

The last row is a second bug: with no one left to compare with, the allowance stayed at its floor.

## On real nodes the target is missed

With `-timed`, each node and the flooder now have cores of their own. These runs had two each, but on a machine whose load average was 50 to 65, so other work shared them. Each is one run.

| the depots' p99, as a multiple of their own alone | before | after |
| --- | --- | --- |
| a flood of one table, 6 s | 4.7 | 2.6 |
| one token on 400 tables, 6 s | 6.2 | 7.4 |
| a flood of one table, 20 s | 5.7 | 8.4 |

The flood then got half as many writes, but twice as many refusals, 4,000 a second, and [those cost nearly as much](r7-overload.md). So a tenant's write now waits 2.5 s for its turn, in place of about 0.5, and does not count as a queue meanwhile.
That cut its refusals from 34,870 in 12 s to 4,363. The p99 of that pair was 10.5 times the usual before and 15.3 after, at a load average of 94, and a later run of 5 s on shared cores had 3.5.

**So these runs show no gain in the p99, and three pairs of four were worse.** They scatter too widely to show a loss either. It needs a quiet machine, and the whole of `make neighbours` was not run.

## The decision

The stricter pacing and the longer wait are taken out. They are `395ae290` and `2f8fb38a`. Their only gain was in virtual time, for a narrow link, and a tenant on real nodes mostly costs CPU.
By its arithmetic, a store that slows by a fifth would also shrink the allowance of a harmless heavy token. The fix of the second bug stays.
