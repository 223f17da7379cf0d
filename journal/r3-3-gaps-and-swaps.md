# The wait with pack stores: gaps, the third copy, and a second swap

**The problem.** With [pack stores](r3-3-pack-stores.md) the target is a p99 of 40 ms for $1,700 a month. The first build had 45 to 50 ms. A write's mean wait was 30 ms:

| part | ms |
| --- | --- |
| waiting for the next pack, at a gap of 9 ms | 4.5 |
| the round trips to the uploader and to the holder | 2 |
| the pack's PUTs. The bundled store adds its own sync to the imitated 7 ms. | 11 |
| waiting for the holder to start a swap | 4 |
| the swap: 5 ms of imitated distance, and etcd's syncs | 8 |

The upload, the commit and the swap are measured, and the rest follows from the settings. Every figure below is the range of three alternating runs of 15 to 18 s
at 1×, with two or three clusters side by side on one machine. Bills are those runs' own. [The benchmarks](r5-earlier-benchmarks.md#with-pack-stores) have the final figures.

## Letting a pack's writes gather

A pack's writes reach the holder from many origins within a millisecond or so. The first used to start a swap at once, so all the others waited for two.
Now the holder waits an eighth of a swap's time for them. That is a share and not a constant, so a quick catalog is not slowed down.

## The gap and the third copy

| 48 nodes | pack PUTs a second | a month | p99 | p99 with gathering |
| --- | --- | --- | --- | --- |
| every 12 ms, the third when one is late | 175 | $1,150 | 50 to 56 ms | 49 to 53 |
| every 12 ms, three at once | 250 | $1,390 | 46 to 49 | 45 to 47 |
| every 8 ms, the third when one is late | 262 | $1,410 | 44 to 50 | **44 to 45** |
| every 9 ms, three at once | 333 | $1,630 | | 42 to 48 |
| every 8 ms, three at once | 375 | $1,760 | 43 to 47 | 41 to 46 |

At the same bill the two ways tie, and at a lower one the late third wins. It also uploads 30% fewer bytes, which counts at high loads. So it stayed, with a gap of 7 ms,
which is the shortest that the bill allows. Three at once was `--eager-packs`, last in d4456f0. Its one merit was that a lost zone left two copies.

We had expected each millisecond off the gap to take nearly one off the p99. Below a swap's 8 ms it does not: the packs then come faster than the swaps, and the wait only moves to the holder.

## A second swap in flight

fbf5462 builds the second swap on the first one's outcome and sends it at once. It has none of the failure paths, so it shows the most that a safe design could gain.

| every 9 ms, three at once | one swap | two |
| --- | --- | --- |
| p99, 3 nodes | 41.9 to 44.5 ms | 37.8 to 38.6 |
| p99, 48 nodes | 42.3 to 47.7 | 41.4 to 44.6 |
| catalog calls a second, 48 nodes | 650 to 680 | 840 to 890 |

So it would meet the target with 3 nodes, and come 2 ms nearer with 48. We left it out:

- **It can fork a table.** The second swap names the first one's head as its parent, and a head is a ticket and a number. If the first is refused and built again from other writes, a late copy of
  the second lands on top of that. Every refusal would need a new ticket, or heads a hash.
- **A refusal would stop being final.** etcd does not order two requests, so the second can be refused only because it came first, and a copy of it land later. The holder's answers rest on
  the rule that a refused swap stays refused.
- **The holder's copies of tables would run ahead of the catalog,** so each answer that is no swap's would have to wait for both, and each refusal throw them away.
- It costs the catalog 30% more calls in every cluster, also where a PUT of 60 ms hides the gain.

More groups would not help: each pack has a write for the hottest table's group. Nor would fewer hops, which are 2 ms in all.
