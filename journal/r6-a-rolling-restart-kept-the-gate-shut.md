# A rolling restart kept the gate shut

**Who found it.** [The timing of this round's fixes](r6-what-the-later-fixes-cost.md#restarts). A rolling restart's longest stall had grown by about 3 s, on a machine that the load nearly fills.

**The search.** With six nodes at 90 writes a second, both builds stalled for 0.3 to 0.5 s. So a node that stops or starts holds nothing up for longer than it did.
In the simulator, 12 nodes took 3,000 writes a second while the holder and the uploader were restarted three times each. The builds were alike until all nodes waited up to 300 ms for a CPU.

| 429s during the second to sixth restart | seed 1 | seed 2 |
| --- | --- | --- |
| `143dcc3b` | 0 | 209 |
| with this round's fixes | 2,481 | 1,192 |
| those, but with the earlier `admission/queue.go` | 0 | 209 |
| with this fix | 918 | 542 |

**The cause.** A node [remembers an overload](r6-twice-the-load.md) for half as long as it has lasted, and refuses a burst at once meanwhile. Each such refusal renewed that memory, and the calm in between counted as overload. So one burst every few seconds kept it alive for good.
A node that is short of CPU tells a refused depot to stay away for up to 8 s. That those rests made the longer stall is inferred: the simulator's longest attempts were the same in all four rows.

**The fix.** The memory goes by the current spell of refusals, which a break of 2 s ends. While the store throttles, the old rule stays.

**The test** is `TestShortExcessesDoNotAddUpToALongOverload`.

**What it costs.** Bursts that come over 2 s apart each get their grace again, as at `143dcc3b`. Under twice the load on a store that throttles, 282 and 285 writes a second landed from 30 to 60 s, against 176 and 230 without the fix.
Without the exception for such a store, one run had 155. In none did the overload pass in time, which is [still open](r6-twice-the-load.md#still-open).

**On real nodes.** `bench --nodes 24 --zones 3 --scale 2 --plain-rate 0 --cloud --store-profile s3 --warmup 5s --faults rolling-restart` ran three times for each build, in turn, on 32 quiet cores. Every check passed.

| | `143dcc3b` | `7107c09d`, which has this fix |
| --- | --- | --- |
| the longest stall, in seconds | 10.6, 8.1, 9.6 | 4.3, 3.2, 7.2 |
| attempts that got 429 | 46, 37, 44 | 0, 44, 0 |
| evictions | 0, 0, 2 | 0, 0, 1 |

So the stall is no longer worse. But `143dcc3b` had taken 8.4, 6.6 and 3.9 s in the earlier timing, so the scatter is as large as the difference. With so few 429s, **these runs don't show that the gate was the cause.** The fix was not timed alone.
