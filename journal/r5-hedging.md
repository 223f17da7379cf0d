# Hedging at a light load, at a high one, and on a quick store

With [lanes](r5-lanes.md) a write waits for one PUT, so that PUT's tail is most of p99. Copies rode only in packs that other writes made, and within 10 MiB a second.
A quiet cluster therefore had hardly any, and nor had a busy one.

The figures here are **modelled**: the real upload machine in virtual time, with the latencies of `--store-profile s3`, on 12 nodes. They are the wait for the store alone, in ms. The commit adds about 17.
"In order" is the wait on a table so hot that each write waits for all that its uploader was sent before. "Together" gives PUTs that are close in time half of their variance in common.

## Packs of a write's own

| packs at once | 5 writes/s: p99, together, PUTs/s | 30 writes/s | 90 writes/s |
| --- | --- | --- | --- |
| 1, as before | 124, 121, 5 | 111, 115, 30 | 92, 105, 90 |
| 2 | 91, 103, 10 | 86, 100, 59 | 81, 96, 153 |
| 3 | 80, 98, 15 | 78, 97, 83 | 78, 97, 189 |
| **4** | **76, 94, 20** | **76, 94, 104** | **76, 95, 210** |
| 6 | 71, 91, 29 | 75, 95, 139 | 75, 95, 230 |

Four is the least that leaves room below 100 with the commit. The gap between packs still caps the PUTs at those of a busy cluster. Two would keep most of the gain for half the price, and `--put-budget` gives one.

At first every uploader made such packs. A hiccup of the store then cost 320 packs a second, because the two that step in made them too. Now only the first choice does.

## More copies at a high load

At 10×, by how many bytes of copies a new byte earns:

| share | uploaders | p99 | in order | copies |
| --- | --- | --- | --- | --- |
| 1/3, as before | 2 | 122 | 136 | 1.7 |
| 1/3 | 1 | 118 | 134 | 1.7 |
| 1 | 1 | 103 | 110 | 2.4 |
| 2 | 1 | 94 | 102 | 3.4 |
| 3 | 1 | 92 | 98 | 4.3 |
| 3 | 2 | 97 | 99 | 4.3 |
| 5 | 1 | 92 | 95 | 5.4 |

One uploader gains nothing over two, so the point at which they split stays. At 1× neither the share nor ten copies in place of six gains over 2 ms: that load is at the limit of 250 PUTs a second.

Copies are not free on a narrow link, so the share must find its own level. We tried three signals, with a link of 70 MiB/s, where p99 had been 119:

1. **The median is half again its lowest.** It moves too slowly: p99 was 853.
2. **The best pack of a third of a second is slower than the usual median.** It was 107 in calm spells, and 813 in the ten seconds after one of the profile's slow moments.
3. **Ten slow packs in a row,** with a share of 2 at most, which then starts again from the least. That gave 112 and 506, where the fixed share has 121 and 343. We kept this.

The third at first also emptied the store of spare bytes, and those figures are with that. It left a paused uploader with too few copies for seconds (p99 61 on cloud latency, where the test allows 50), so it went.

**The price** is that last figure: a link with room for about two copies recovers from a slow moment more slowly than before. And where PUTs' times go together, ten slow ones in a row are common,
so the share stays low and nothing is gained (115 against 112). The gain rests on independent times, which no one has checked on Amazon S3.

## The gap follows the store

A store that answers in 2 ms waited up to 4 or 7 ms for a pack, and 2 more for the origin's message. Now the gap is half of the store's median, down to 1 ms, and the origin's an eighth of its usual wait.
A node can't know a store's price, but only Amazon's directory buckets are both that quick and charged by the request. They keep 4 ms.
