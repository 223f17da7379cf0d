# Limits that follow a node's memory

Every bound was a constant that suited 1 GiB. In the study of ceilings, one table at 137,000 to 172,000 writes/s was refused both by a full tail (262,144 writes)
and by full admission (18,432 writes a node), on a machine with memory to spare. By Little's law, 18,432 writes of 250 ms each are 74,000 a second.

## Where the figure comes from

| option | why or why not |
| --- | --- |
| only `GOMEMLIMIT`, as the bound on removals did | Few operators set it, so large nodes would still refuse work. |
| the whole machine | 48 nodes of `up`, or a node beside etcd, would each count on all of it. |
| **`--memory`, `GOMEMLIMIT`, the cgroup's limit, a quarter of the machine, in that order** | Chosen. A container is the node's own, and a bare machine may not be. `up` says 1 GiB, so local clusters and the tests of memory are as they were. |

## What grows

Limits grow in proportion up to 8 GiB. A longer queue would only be a longer wait. The dedup index's summaries grow without end, since they are no queue.

Two limits bind other nodes too: any member may have to load a tail, or the ids of a removal. So each member's memory is in the view, and those go by the smallest.
A member of an earlier release says nothing, and counts as 1 GiB. Before, one node with a large `GOMEMLIMIT` could take a removal that the others could not read.
A small node may also join after a tail has grown, so a tail grows only threefold. A removal has no such cap, so a small node that joins before a very large one is erased can run out of memory.

Writes in progress were counted in the gate's test: 18,432 with 1 GiB and 36,864 with 2. No load was run to those limits.
