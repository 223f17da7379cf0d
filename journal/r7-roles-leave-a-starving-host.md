# Roles leave a host that withholds CPU

## The problem

On [separate machines](r7-where-the-time-goes.md) a holder's host withheld five of its eight cores for 10 s. It made three swaps a second and kept its turn, and that minute's p99 was 16 s.
[A starved node](r5-starved-holders.md) gave its roles away only if it used less than a core, and no sooner than 20 s after any other node had, because lateness may come with the role.

## The options

| | |
| --- | --- |
| Drop those two conditions | They were added because a heavy role then moved from node to node. |
| Go by the threads' waits in the kernel's run queue, or by a quota's throttling | Both grow with the role. |
| Go by the rate of swaps | It falls with a slow catalog too, and with a light load. |
| **Go by the time that Linux counts as stolen** | No role causes it. Only virtual machines have it. |

Only the last was built. The share is of the time that the machine asked for, since that is by how much its work is slowed.

Those hosts withheld a tenth of all cores on average, which is about 22% of what was asked for, and 40% on the worst machine. Their worst 2 s had 60% of all cores. So a host counts as bad from 50%, after 3 s, and only
if the node's ticks are 10 ms late and a third of its sampled peers have 25 points less. That last condition keeps nodes on one machine from passing roles round. The node then rests for a minute, and at most half of the members do at once.

## What it does

In the simulator a holder and then an uploader each lose their roles within 5 s, and four spells of 2 s move nothing (`16-roles-leave-a-host-that-withholds-cpu`, `16-roles-stay-through-a-hosts-bad-moments`).
In five minutes of the peak day on twelve machines, three nodes found their hosts bad, at 50 to 73%. **We have not timed a handover from such a host.**

A starved holder that is no virtual machine, and uses more than a core, still keeps its turn.
