# The benchmark: plan first, judge afterwards

Every later decision rests on `turntable bench`, and it shares its cores with the cluster. So it has to
be cheap per write, unable to flatter, and able to check 100 million rows without keeping them.

## Choices

**The whole schedule is made before the run** (32 bytes a write), and a row is a pure function of its
place in it. The parcel id is the run, the write and the row, scrambled reversibly. Any row that comes back
names its origin and is made again and compared, so no body is stored. The scrambling matters beyond
that: ids in sequence would let a lookup prune by minimum and maximum, which real ones don't. A body
costs 3.6 µs. The rows are spelled as the nodes spell them, so the comparison is one of bytes; a test
keeps that true, and any other spelling is parsed.

**fasthttp for the writes.** Client CPU for a 3.5 KB POST on loopback, 200 in flight, three alternating
runs on a busy machine: net/http 122, 130 and 129 µs; fasthttp 72, 61 and 60 µs. That is two cores at
30,000 writes/s. I had expected a third, not half. Reads stay on net/http, which streams and cancels better.

**The floor runs during the load, at 200 samples a second.** Taken before it, the floor would see an
idle machine. The imitated store's tail is log-normal, for which the standard error of a p99 is about
2.6/√n: 8% with 1,000 samples, too coarse for a target of 1.0 or 1.1 times the floor, and 2.4% with a
minute's 12,000. The price is 7% more PUTs in the store at scale 1, and a floor that
rises when the machine is saturated. So never quote the ratio without both figures.

**A depot keeps to one table.** Depots writing to all 400 would make 12 million sequences of one write
each, which is no freight company's traffic and would make producers look worse than keys.

**A 503 is retried elsewhere at once; a 429 waits.** `Retry-After` on a 503 speaks for one node. Obeying
it cluster-wide would make the p99 of any rolling restart 1 s by the client's own choice. From the
third try on it is obeyed anyway.

## Ways in which it could have flattered, and what stops them

| trap | guard |
| --- | --- |
| A slow cluster slows the arrivals | Open loop, and waits run from when due. |
| Writes that never finish drop out of the percentiles | They count as the whole time allowed. |
| A backlog drained after the end counts as throughput | Acknowledgments count by when they came. |
| The generator is what was late | Its lateness is in every wait, and reported beside them. |
| The generator's connections run out, so the cluster never sees the overload | Counted as `held_back`. I missed this at first. |

The same mistake was in the first overload test, which passed because three one-core nodes simply kept
up with its 8,000 writes/s. It now offers 25,000, and fails if the cluster keeps up.
