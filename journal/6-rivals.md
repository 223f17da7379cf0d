# Comparing fairly with the rivals

The results are in [docs/rivals.md](r5-earlier-rivals.md). This is what we changed on the way so as not to flatter ourselves.

- **Retries.** Each rival's own loop is used, since it keeps the uploaded file; retrying from outside would upload it again. We guessed
  that tuning the back-off would move the rate a lot. It hardly did: DuckLake made 9.1 and 10.2 writes/s (plain, inlined) with its default,
  and 10.4 and 9.3 with short waits. One commit takes about 100 ms of round trips and only one can win at a time. Short waits starved
  fewer writers, so we kept them.
- **The catalog's delay.** The proxy first slept 2.5 ms each way, and `SELECT 1` took 7.6 ms. DuckLake makes many round trips
  a commit, so it paid for that more than anyone. One sleep of 5 ms gives 6.7 ms on the same busy machine. We also ran it with no delay at all.
- **Seeing a row.** The reader first looked for a random parcel id, which no file's bounds exclude. Delta Lake took 1,300 to 1,400 ms.
  Looking for a rising key, it takes 570 to 590.
- **A rate they cannot hold** gives no percentile, only a backlog. A write never answered counts as an infinite wait instead of being
  left out, and the batching process shows what a careful user of theirs would get.
- **Turntable is read twice:** through its API, and by DuckDB through Iceberg. The second is the like-for-like one, and there it does not win.

The check of the rows was tried on a table with one row missing, two doubled, and a write that was never sent; it reported each.

**The first two runs** were not on a quiet machine; a third was, and is the one in the results. In the first two the load average was 40 to 240, which cost DuckLake about half of its rate, and Turntable
about a third. The trial at 10,000 small writes a second measured only that overload: minutes later `turntable bench`
at the same rate found the floor, one plain PUT and one swap, at 3.6 s.
