# A node's memory over half an hour

**Problem.** Short runs stayed under 140 MiB. In 33 minutes of the Harrowgate load on one machine a node reached 277 MiB, against a target of 200, and the mean crept from 120 to 146.
We took a heap profile of any node that passed 185 MiB, and of all 48 twice, thirteen minutes apart.

| cause | remedy |
| --- | --- |
| The creep was mostly the caches filling with bytes of objects long replaced: 3.8 MiB in those minutes. | Entries unused for three minutes go. |
| Each node kept up to 64 Iceberg publications of one table, about 6 MiB. Only the newest is ever asked for. | One for each table. |
| A large merge buffered its output, so as not to hold a core while it waited for the store. At the end that is the whole index. | It gives up the core around each write instead. |
| An upload's buffer doubled its way to 8 MiB for parts of 5. | It grows once. |
| The collector's share of garbage is set four times a second, from the last live heap. A merge can treble that in between. | A ceiling of 144 MiB, which gives way to a heap that really is larger. |

| 33 minutes, one run each | highest, MiB | mean at 10 minutes | at 20 | at 30 |
| --- | --- | --- | --- | --- |
| before (`3528ba0`) | 277 | 135 | 141 | 143 |
| after (`2f2dc86`) | **179** | 125 | 126 | 125 |

The mean moves by 3 or 4 MiB from minute to minute, so a creep of less than that could hide in it. We changed all five at once, and can't say what each gave.

## The ceiling was wrong twice

- It left out the gaps between objects, which Go counts against a limit. An independent review built a fragmented heap on which the collector then ran 1,270 times for work that needs one. `TestAFragmentedHeapIsNotCollectedWithoutEnd`
- It applied to nodes that have more need of CPU than of memory. At ten times the load on two-core machines, one hot table's holder fell behind and p99 was 2.3 s. A node that has used half a core for some ten seconds now has no ceiling
  and up to three times the garbage, and on a small machine it rests between the steps of a merge (`4a069fc`). Hot holders then collect about once a second instead of three times, and take about 240 MiB instead of 135, and 330 at most.
  [The runs](r2-separate-machines.md#ten-times-the-load) are too few to show that the ceiling caused that collapse, or that this prevents it: with a fast catalog the gain was 213 ms to 193 and 200.

Judged and not built for those holders: running their merges on another node, which is the real cure but would have us delete inputs on a peer's word; moving a hot turn off a slow machine, which gains nothing among equal ones;
and a low priority for the merging thread, which would hold up Go's collector.

The 33 minutes were not repeated after `4a069fc`. At the Harrowgate load a node averages a tenth of a core, but a carrier that also holds a hot table on a slow machine could cross that half, and then pass 200 MiB.
