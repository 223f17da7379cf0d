# A store that flatters less

## The problem

Every figure "with S3 latency" comes from the bundled store with `--store-profile s3`. A comparison with real servers and with published measurements found four ways in which that is kinder than a real store.

1. **Nodes trust the bundled store.** It says in a header that it has the cluster's marker. After each PUT to MinIO or Ceph, a node instead reads the catalog and sends several HEADs.
2. **A GET took no time for its bytes,** though an old row's lookup fetches 1.4 MB.
3. **Reads were never throttled.** Amazon documents 5,500 a second for a partition, and [the peak day's lookups](r5-peak-day-hour.md) made several times that.
4. **The PUTs' tail rests on one measurement.** Another, at 128 KiB, had a p99 near 200 ms, where the profile has 120.

## What was chosen

| | chosen | not chosen, and why |
| --- | --- | --- |
| a foreign store | `store --foreign` drops the `Turntable-` headers and operations. | A flag on the nodes would not work with `--binary`, and would be a way to turn checks off. A proxy costs a core. |
| a GET's bytes | 12 ms a MiB, which is the 85 to 90 MB a second that Amazon tells clients to plan with. The answer is paced as it is written. | One sleep before the first byte would make a large GET look like a silent store. |
| throttled reads | 5,500 a second for each table, and for the packs. It is on in the profiles of S3 Standard. | A new bucket is one partition, which is harsher but does not last. A split within a table is not counted on, since its keys rise with time. A switch that is off by default would go on flattering. |
| a longer tail | `s3-long-tail` widens only the slower half, and PUTs at one moment share half of their variance. | A wider log-normal also has quicker quick PUTs. A write waits for the quickest of its copies, so it would gain by that. The second measurement's median of 30 ms was left out for the same reason. |

The time until a request's first byte is drawn as before in the older profiles, so runs with few or small reads compare with earlier ones. `--store-max-gets inf` takes the throttle away.
No cloud store was measured for this. The figures for GETs and for the throttle are Amazon's guidance, and the shape of the tail is a guess between two points.

## What it changes

Three nodes took 3,000 writes a second for 12 s, with `--cloud`, on a quiet machine of 32 cores. Each line is three runs, made in turn. They end before the store's first slow moment.

| | p50, ms | p99, ms | GETs and HEADs for each PUT |
| --- | --- | --- | --- |
| `s3` | 70 to 71 | 92 to 93 | 0.03 |
| `s3-together` | 72 to 74 | 112 to 114 | 0.03 |
| `s3-long-tail` | 73 | 133 to 136 | 0.03 |
| `s3` with `--foreign-store` | 143 to 145 | 183 to 187 | 7.5 to 7.8 |

So any store but Amazon's or ours doubles the wait. The throttle matters only on [an aged table](r7-ageing.md#the-drift-of-an-hour), where it took the writes' p99 from 775 to 4,809 ms in one run of each.
