# Where the time goes on the peak day

## The question

One machine of 32 cores makes a third of the peak day, and the hot table's uploader, holder and owner and the catalog don't shrink with more nodes. So only separate machines can say this:

**With the whole load, as the target has it, which stage of a write's wait is furthest from its limit, and what gives way first?** [The last runs](r5-peak-day-hour.md) had no finer stages, one token, and followers of one column.
It is also the first use of [the rig](r7-a-rig-for-separate-machines.md) on real machines.

The plan is ten minutes with no fault, or until the cluster collapses, on the smallest cluster that carries the load: twelve nodes of eight cores.

In the first run the host of one node withheld half of its CPU from the start. So the second asks the same, with the three worst machines replaced.
It gave way as early. So the third sends the writes alone, and asks how much of the wait is theirs, and how long the rig takes to read ten minutes of rows back.
The rig's own store refused its writes after five minutes, so the fourth repeats it with that mended.
