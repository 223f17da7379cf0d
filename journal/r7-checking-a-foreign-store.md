# Checking a foreign store without doubling the wait

**This failed.** A check beside the upload cost only 11 to 15 ms, but it could lose a write, and was taken out. A check follows its upload again, and costs 58 ms, or about 85 with [a later fix](#a-moment-on-an-old-copy).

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
| **Checks all the time while a PUT is in flight. One counts if it began after the PUT was sent, and had all its answers after the PUT's.** | Built, and [taken out](#why-it-was-taken-out). It is in `ec06251f`. |

A store that had gone back before the PUT fails every such check. If it goes back meanwhile, a wrong pass needs two overtakings within half a second: the PUT is sent on to the old store, and that store's answer arrives before one of the right store's answers to the check.
That was a new assumption. The old check had one too: that no later request reaches the right store while an earlier one reached the old. After half a second, and for all but a write's packs, a check follows the PUT as before.

## Measured

Three nodes, `--cloud --store-profile s3`, on a quiet machine. Each cell is the range of p50 / p99 in ms over three alternating runs of 12 to 15 s, with six clusters side by side on cores of their own.

| | 10 writes a second | 500 | 3,000 | HEADs and GETs a second at 3,000 |
| --- | --- | --- | --- | --- |
| the bundled store | 61-64 / 85-98 | 66-67 / 86-89 | 69-72 / 91-98 | 7 |
| foreign, a check after each PUT | 105-108 / 147-154 | 137-139 / 176-182 | 143-146 / 183-185 | 910 |
| checks beside the PUT (`3f5736a8`) | 73-79 / 102-112 | 92-95 / 123-131 | 95-98 / 127-136 | 1,100 |
| and a later HEAD answers an earlier one | 73-76 / 100-112 | 79-82 / 107-112 | 84 / 111-115 | 970 |
| **today: checks after the PUT that overlap, and share their HEADs' answers** | | | **125-126 / 154-158** | 900 |

The last row ran later, on a machine with some other work, alternating with the bundled store at 67 / 87-88.

We had expected the first change to leave 15 ms, and it left 26: a check of ten HEADs outlasts the quickest of three PUTs. But the next check asks for the same objects 8 ms later, so its answers are hedges that are already paid for.

The target was 10 ms more at the median, and with checks beside the PUT it was 11 to 15. Half of the gap between two checks, or 4 ms, is the floor of this design. The rest is the catalog's 5 ms before the first HEAD, and the slowest HEAD.
A gap of 4 ms would gain about 2 for twice the requests.

Amazon is now known by its own host names in any URL, directory buckets included, and is not checked. That has only been tested on the names.

## What was wrong at first

**Only a check's last answer had to follow the PUT's.** But its HEADs ask for different objects. The right store could answer for the one that a lagging copy lacks, and the copy for the rest, with no overtaking at all.
The new pack then vouched for all before it, and an acknowledged write was gone. `a-check-that-spans-a-failover-passes-a-snapshot` showed that in two runs of three, and in none of nine once the *first* answer counted.

**A check could take another gateway than its upload.** See [the gateways](r7-a-stores-gateways.md#what-was-wrong-at-first).

## Why it was taken out

The same case then failed once in the tests, and in 3 of 60 repeats. In the trace, the right store's answer to a HEAD and the old store's answer to the PUT left the proxy within a millisecond, on different connections, and the node read them in the other order.
We had taken that overtaking for a rare second fault. But with a check every 8 ms, some answer is on its way at every failover, and any pause of the node reorders them. A margin would only make the loss rarer.

So a check again counts only for uploads that were answered before it began. The case then held 200 times of 200. Two gains are left: a check does not wait for the one before it, and a later HEAD answers an earlier one.
**The target of 10 ms is missed, with 58.** Still untried: one object that vouches for all before it, so that a check is one HEAD; and a store that is told the condition with the PUT, as the bundled one is.

## A moment on an old copy

A second reader played failovers at random, with eight writers on two nodes, and a proxy that delayed each request and each answer by up to 50 and 100 ms.
A failover that lasted held: 45 of 45 copies that lacked an acknowledged write took none. (That test did not catch the design above in one run either, so it is weaker than the case.)

**But a proxy that failed back lost writes,** in 4 of 35 rounds, and in `4b71e2c3` too. The old copy took the PUT, and the right store answered the check. The write was acknowledged, and the right store was then refused for lacking its pack.
The check showed that *some* store was right, and nothing tied that to the upload. `a-moment-on-an-old-copy-loses-a-write` shows it every time.

| option | verdict |
| --- | --- |
| Refuse an upload if any check has failed since it was sent | Not built. A short failover may meet no check. |
| A HEAD of the uploaded object beside the check | Not built. It may reach the copy while the check's HEADs reach the right store, so the loss would only be rarer. |
| One listing, which would show both in one answer | Not built. The last objects lie under several prefixes. |
| **That HEAD once the check has passed** | Chosen. The upload and that HEAD can both reach the copy only if the address leads to it a second time within one upload. |

None of 32 rounds then lost a write. An object that is said to be missing is likewise asked for again after the check. A listing is not, since two seldom agree.
A copy that lacks nothing can't be told from the right store at all, so the manual says that a proxy must not fail back by itself.

It costs one more round trip. These are three alternating runs of 10 s at 500 writes a second, with three nodes and `--cloud --store-profile s3`, on a machine that was overloaded, and worst in the third.

| p50 / p99 in ms | | | |
| --- | --- | --- | --- |
| the bundled store | 83 / 114 | 89 / 124 | 123 / 232 |
| foreign, before | 157 / 199 | 144 / 187 | 179 / 276 |
| foreign, now | 169 / 214 | 175 / 223 | 371 / 1,157 |

**So the target of 10 ms is now missed by more, with about 85.** Neither untried idea can reach it. One vouching object leaves a HEAD behind the PUT, and now a second behind that.
S3's conditions name only the object that is being put, so no upload can demand another. A check beside the swap comes too late, since the version has then landed with its pack on the wrong disk.
