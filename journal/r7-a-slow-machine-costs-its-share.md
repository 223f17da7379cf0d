# A slow machine should cost only its share

## The problem

On [twelve machines](r7-the-peak-day-after-the-small-changes.md) one or two starved hosts stopped the whole cluster, and a backlog took minutes to clear. Three more runs showed how. These are means of 10 s, from the nodes' own metrics.

| the hot holder's host withheld | a write waited for the holder's loop | swaps a second |
| --- | --- | --- |
| 0 to 10% | 1 to 11 ms | 34 to 59, but once 19 |
| 22 to 36% | 10 to 53 ms | 13 to 22, but once 41 |
| 41 to 59% | 21 to 42 ms | 3 to 18 |

So the holder suffered from a fifth on, and [the rule](r7-roles-leave-a-starving-host.md) began at a half. A host stayed as it was for minutes: some withheld 2 to 5% all along, and others 30 to 50%.

All refusals of writes that the first two runs' generators logged were for want of CPU. A node with a crowd of 2,048 tokens [refuses from 400 ms on](r5-impatient-crowds.md), and a refusal costs half a write.
A backlog fills every connection, so by arithmetic the node settles where its queue moves in 400 ms, and does that mostly by refusing. Each refused depot then rested for up to 8 s, which was those runs' p99.

## The changes

| cause | change | shown by |
| --- | --- | --- |
| The turn stayed on a bad host. | From 1,000 writes a second, a fifth withheld is enough, for 1 s. | `16-a-busy-holder-leaves-a-bad-host-within-two-seconds` |
| It could go to a host that was as bad. | A node whose host has lately withheld a quarter is unfit beforehand. | the same |
| It went to the hot table's owner, the busiest node. | Owners are the last choice. | `TestATurnGoesToAHotTablesOwnerLast` |
| Hot tables stayed with a starved owner. | They leave a node that rests. So does the role of relay. Quiet tables stay, since a new owner would read their tails from the store. | `TestOnlyHotTablesLeaveAMemberThatRests` |
| Only a virtual machine could tell that it was starved. | A node whose writes queue, while it leaves its cores unfilled and its peers keep up, rests too. | `16-a-node-that-falls-behind-diverts-its-clients` |
| Its clients queued for seconds, and then got 429 and a rest. | It answers 503 after 60 ms, while its peers have room. | the same |
| A patient crowd was refused like an impatient one. | Sixteen requests are kept for 3 s. If their clients stay, the crowd is left to wait. | `TestACrowdThatHasShownPatienceIsLeftToWait` |
| The hot table was paced below its usual rate whenever all writes slowed down. | A table of many tokens may have twice as many writes under way as all others. | In virtual time 8,949 of 45,000 writes were refused, and now none. |
| The catalog's leader stayed on a starved host. | Each per cent more that its host withholds counts as 2 ms on a sync, in the rule for slow disks. | `TestALeaderLeavesAHostThatWithholdsClearlyMore` |
| A node's threads were not raised while its host withheld CPU, since it seemed to need few. | What is withheld counts as used. | not measured |

[An earlier try](r7-overload.md#what-failed) took a crowd to be patient until clients gave up, and an impatient one then collapsed. Here the first 3 s of a node's first overload still have the early refusals.

The stages' metric now has `unread` and `paced`, and `turntable_unadmitted_writes_total` counts refusals by their reason.

## What was measured

**On twelve machines,** in the first 230 s of a run with most of these changes, turns moved about nine times, and settled on hosts that withheld little. The rate stayed at 100,000 in each 10 s from the 30th second on.
In the 20 s in which one host withheld 51%, 9,100 writes were refused for want of CPU and 5,700 diverted. It held that rate for the eleven minutes that we looked at. That run had many other changes and other hosts, so it does not show what these gain.

**On one machine the changes showed no gain, and every run with them was worse.** Five nodes of three cores had about 70% of their capacity. The holder was starved for 15 s, and then everything was paused for 5 s.

```sh
turntable bench --peak-day --scale 0.28 --tables 2000 --depots 40000 --nodes 5 --node-cores 3 --zones 3 --cloud --store-profile s3 \
  --plain-rate 0 --warmup 12s --faults starve,pause-all --fault-length 15s --duration 40s
```

| three alternating runs | before, `4c8e4ff5` | after, `c423ce22` |
| --- | --- | --- |
| p99 in s | 19.3, 10.3, 16.3 | 20.5, 36.4, 31.4 |
| others' longest stall while the holder starved, in s | 2.6, 3.7, 0.9 | 3.3, 8.1, 8.1 |
| the same after the pause | 14.6, not reached, 12.0 | 26.9, 31.7, 27.7 |
| runs that broke promise 4 | 1 | 3 |
| seconds for which the machine's cores waited for its host, beside about 1,250 of CPU | 6, 408, 128 | 613, 506, 763 |

The last row may explain the rest, and [a repeat with a later build](r7-measured-on-a-quiet-machine.md#a-starved-holder-and-a-pause-of-everything) showed a clear gain.
One thing was plain in it. The starved node refused at most 2,200 of the 5,600 writes that came a second, so its clients still waited 10 s. That is about one of the listener's batches for each time that it was woken.
A node that diverts now has batches eight times as large, and that has not been timed.

## What failed, and wrong guesses

- **We guessed that the gate shuts the hot table out for good** once all writes are slow, since a large node never gets down to the 192 writes at which it learns the usual wait. A model with retries did not show that, so the fix was dropped.
- **A lag of 20 ms was too much to ask.** A holder that was 25 ms late on average kept its turn for over 2 s in 11 simulated runs of 20. It is 10 ms now.
- **Rests that double with each relapse** were written and taken out. Nodes at rest would use up the number that may be unfit, and a holder could then not leave.
- **A finder at rest got no lookups for its whole minute.** With half of the nodes at rest the others would get twice as many, so it now loses them only while it is slow.

## Not solved

- A starved node keeps its followers, lookups' clients and Kafka producers.
- It must still read and refuse each write that comes to it. The benchmark's depots choose a node anew for each write, so they keep coming. Depots that keep to a node would leave one by one.
- An owner is not judged by its checkpoints. One that is slow only at those is relieved as before, once a tail is half full.
- The catalog's leader goes by what the host reports, so it stays on a machine that its own processes crowd. We have not timed its handover.
