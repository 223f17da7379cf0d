# Marks while a follower catches up

**Problem.** A follower that was too far behind for the feed got one long read, with a single mark at its end. The benchmark's follower of the hot table hangs up every 2 s,
so once it needed longer than that it [never gained ground](r5-peak-day-on-machines.md#the-failed-check). A client behind a proxy with a time limit would fare the same.

| option | verdict |
| --- | --- |
| Catch up in several shorter reads | Not built. Each would wait for the store before its first row, and a count of versions says little about bytes. |
| One read with each row's version, as the feed makes, and a mark between two versions after every 256 KiB | Chosen. |
| Such marks for everyone | A client that resumes skips the rows that it had since its last mark. So far the next mark always came after those, so a client could forget its count there. With an earlier mark it would repeat rows. |

So marks below the first answer's version need `Turntable-Early-Marks: true` and the generation. Both of our clients already carried the count over a mark, and now send the header, as the benchmark does.
A follower that falls behind in mid-stream gets the marks unasked. A first answer that resumes nothing is a plain read, which leaves deleted rows out, and still has none.

**Result.** The check of followers failed in both [earlier runs](r5-peak-day-faults.md) at the whole load, and held in both [short runs](r5-peak-day-hour.md) with this change. The hot table's follower was still seconds behind in them.
