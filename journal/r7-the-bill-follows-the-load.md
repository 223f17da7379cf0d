# The bill follows the load

## The problem

A pack went every 4 ms while writes kept coming, so 200 writes a second cost $3,055 a month on S3. And under a budget of 15, at 4,000 writes a second, maintenance took 17 of 19 PUTs.
p99 was then 671 to 756 ms, where s2-lite 0.43.4 had 208 to 246 with 13 or 14 PUTs on the same imitated store.

## Without a budget

An uploader earns 20 packs a second, and one more for every five writes beyond 250 a second. It saves up to 40, which go to copies at a very light load and to the start of a burst.

**The floor** is what $500 leaves: with 400 tables, maintenance takes 12 PUTs a second, and all else $62. **The slope** gives all 250 packs from 1,400 writes a second, so that the standard load loses nothing in the lulls of `--traffic bursts`.
One pack for every ten writes would be cheaper at 1,000 a second, but would slow those lulls.

| modelled, the store alone | 2 writes/s | 5 | 30 | 200 | 500 | 1,500 | 3,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| packs a second | 8 | 19 | 20 | 20 | 71 | 250 | 249 |
| p50 / p99, ms | 50 / 61 | 49 / 75 | 78 / 133 | 86 / 141 | 67 / 99 | 54 / 74 | 55 / 76 |

**Measured, in one run** of `bench --rate 200 --cloud --store-profile s3 --plain-rate 0 --warmup 200s --duration 200s`: **$479, and a median of 116 ms.** The machine was overloaded by other work, and the minutes' medians were 108 to 127.
A second run, of 120 s after 170 and with the packs for stamps that are described below, gave $492 and 107 / 175 ms.
The long warm-up lets quiet tables' checkpoints begin. The price is about 35 ms at the median and 65 at p99 between 20 and 250 writes a second, by the model. A few writers that each wait for their last write get less done, too.

**Which stores charge** is judged by their latency: 15 ms or more. A list of hosts would miss every proxy and most providers, and a wrong guess there costs thousands, where this one costs 35 ms until someone says `--put-budget 0`.
A floor that rises as the store gets quicker would need no threshold, but a store of 25 ms would then cost over $800.

**What it broke.** Origins allow an uploader three times the usual wait, which now has the wait for a pack in it. Two dead uploaders in a row then stalled a write for 503 ms in the simulator, where 500 are allowed.
An uploader that steps in has packs saved, so it now gets 75 ms less. With 50, one seed of 24 still had 504; now the worst has 428. On the long tail of cloud latency a second uploader also joins in more often: 26 packs a second in place of 20.
Four seeds of 200 still had 502 to 505 ms. In the one that was traced, a write sat out a third wait as if it were queued behind others, although both its uploaders were silent and a third was storing those.
A first uploader that has stored nothing since it was asked no longer counts for that, and 400 seeds pass. Asking the same of every uploader drew 46 of them into a store that throttled, in place of 8.

Retries of a Kafka producer after a table's rotation wait for 80 stamps in a row. They took 15.1 to 16.1 s in four runs, where 15 are allowed, against 10.9 to 12.0 with no limit.
A stamp that a client waits for now earns four packs, from format 7 on, which gave 11.2 to 12.2 in three runs. So a load of mostly anchors pays more than the table says.

## Under a small budget

Packs get what maintenance leaves. A floor for packs would break the cap, so maintenance had to spend less. Checkpoints get an allowance, and it goes to the tails with the most writes × age.
The others wait up to ten times as long. Standbys and garbage collection go by that bound, as they do for [many tables](r5-many-tables.md).

One node on two cores took 4,000 writes a second of five rows, over 100 tables, from the generator that timed s2-lite. The windows avoid the store's slow moment.

| checkpoints' part of 15 PUTs | packs a second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| whatever they want (three earlier runs, on another machine) | 2 | 296–390 | 677, 671, 756 |
| a sixth (two windows of 10 s in one run) | 9.5, 10.8 | 143, 130 | 258, 202 |
| **a tenth** (three runs, 15 s of each) | 11.2–11.3 | 129–131 | **206, 202, 215** |
| s2-lite (three earlier runs, on another machine) | 13–14 | 124–136 | 208, 232, 246 |

**The target of 200 is missed by 2 to 15 ms,** and we are level with s2-lite or a little ahead, which these runs can't tell apart. The 15 s with the slow moment had 245, 321 and 283.
The roofline is a gap of 88 ms, a PUT that no copy can overtake, and a swap of 10: about 190 at p99. Markers, clean-up and the 5% that keeps the cap over any minute take the packs that are missing.

**Still bad:** creating 100 tables and starting a node put the budget in debt, and p99 was about 930 ms for the first 6 s. And longer tails need room. Once the owner's peer cache is 60% full, checkpoints take more of the budget again.
These runs end after 44 s. Over five minutes of virtual time at 1,000 writes a second, maintenance made 1.1 PUTs a second in place of 6.2.

## An old fault that this showed

With the packs for stamps, 2 of 110 seeds broke the 5 s in which a node that is cut off must have answered all its writes. We suspected membership, but in the seed that we traced the node knew after 2.1 s.
It held one write that had landed and lacked its stamp. That wait of 1.5 s was counted in ticks, and a node that is short of CPU gets about a third of its ticks. It now goes by the clock, with at most 0.7 s for one tick, and all 110 seeds hold.
