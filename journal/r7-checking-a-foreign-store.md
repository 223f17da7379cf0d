# Checking a foreign store without doubling the wait

## The problem

An address may come to lead to an old disk. The bundled store says with each answer whether it is the right one, and Amazon has no disk to swap. On any other store, a node checked after each PUT:
one read of the catalog, and then a HEAD for each of the packs that had been in flight with the newest. The slowest of seven HEADs takes as long as a PUT, so [the wait doubled](r7-a-store-that-flatters-less.md).
Amazon itself paid that behind an `https://` URL, and a directory bucket paid one HEAD.

## What a check must show

That the store which took this PUT has all that has landed. Objects that were in flight together have no known order, so no single one vouches for the others. And only a request *after* the PUT's answer is sure to reach the store that took it.
So with no assumption at all, the floor is one round of HEADs behind the PUT.

| option | verdict |
| --- | --- |
| One HEAD beside the swap | Not built. One object does not show a snapshot of the last 70 ms. The version would land with its pack on the wrong disk only, and the right disk would then be refused too. And a HEAD's 27 ms are 15 more than a swap's. |
| One listing in place of the HEADs | Not built. It still follows the PUT, and costs twelve HEADs. |
| A check that begins with the PUT | Not built. A proxy that fails over sends a PUT on to the old store after the check has passed, and under load some PUT is always in flight. |
| **Checks all the time while a PUT is in flight. One counts if it began after the PUT was sent, and had all its answers after the PUT's.** | Chosen. |

A store that had gone back before the PUT fails every such check. If it goes back meanwhile, a wrong pass needs two overtakings within half a second: the PUT is sent on to the old store, and that store's answer arrives before one of the right store's answers to the check.
That is a new assumption, and the manual states it. The old check had one too: that no later request reaches the right store while an earlier one reached the old. After half a second, and for all but a write's packs, a check follows the PUT as before.

## Measured

Three nodes, `--cloud --store-profile s3`, on a quiet machine. Each cell is the range of p50 / p99 in ms over three alternating runs of 12 to 15 s, with six clusters side by side on cores of their own.

| | 10 writes a second | 500 | 3,000 | HEADs and GETs a second at 3,000 |
| --- | --- | --- | --- | --- |
| the bundled store | 61-64 / 85-98 | 66-67 / 86-89 | 69-72 / 91-98 | 7 |
| foreign, a check after each PUT | 105-108 / 147-154 | 137-139 / 176-182 | 143-146 / 183-185 | 910 |
| checks beside the PUT (`3f5736a8`) | 73-79 / 102-112 | 92-95 / 123-131 | 95-98 / 127-136 | 1,100 |
| **and a later HEAD answers an earlier one** | 73-76 / 100-112 | 79-82 / 107-112 | 84 / 111-115 | 970 |

We had expected the first change to leave 15 ms, and it left 26: a check of ten HEADs outlasts the quickest of three PUTs. But the next check asks for the same objects 8 ms later, so its answers are hedges that are already paid for.

**The target was 10 ms more at the median, and it is 11 to 15.** Half of the gap between two checks, or 4 ms, is the floor of this design. The rest is the catalog's 5 ms before the first HEAD, and the slowest HEAD.
A gap of 4 ms would gain about 2 for twice the requests. A light load now makes more requests than before, 21 a write against 12, which costs as much as one more PUT.

Amazon is now known by its own host names in any URL, directory buckets included, and is not checked. That has only been tested on the names.

## What was wrong at first

**Only a check's last answer had to follow the PUT's.** But its HEADs ask for different objects. The right store could answer for the one that a lagging copy lacks, and the copy for the rest, with no overtaking at all.
The new pack then vouched for all before it, and an acknowledged write was gone. `a-check-that-spans-a-failover-passes-a-snapshot` showed that in two runs of three, and in none of nine once the *first* answer counted.
That adds the spread of a check's HEADs to a write's wait. **The table above is from before, and the cost has not been measured.**

**A check could take another gateway than its upload.** See [the gateways](r7-a-stores-gateways.md#what-was-wrong-at-first).
