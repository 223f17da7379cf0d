# Spark's TRUNCATE was refused beside appenders, and an empty overwrite lost rows

**How it showed.** While rows kept arriving, `TRUNCATE`, `DELETE FROM t` and a DELETE of whole files that the new rows match got 409 every time. At `08d015a` all three landed, so [our own fix](r4-31-overwrites.md) had broken promise 5.
The attack also found lost rows: an overwrite from a kept DataFrame that had no rows took those that were written since its read, though one with rows was refused.

**The cause.** All of these only drop files, and their requests are the same. A TRUNCATE must take every row from before it began, which with Spark's cache on is long after its load. An overwrite must spare every row that it never read.
A trace of both, and a reading of Iceberg 1.12's classes, found nothing in the requests that tells the two statements apart, or shows whether the cache is on.

**The fix.** [Spark's setup](../docs/engines.md#spark) has two more lines, which say just that.

- A header says that the cache is off. The statement then began before its load, so the node spares the rows that arrived later, as it does for any other DELETE. It refuses only if one of those comes from an update.
- A snapshot property marks writes. Spark gives it to an overwrite and not to a delete, so an overwrite with no rows is judged like any other.

Without the header the refusals stay, and name the settings. A commit that empties the table is then also refused, once, if its catalog has loaded the table earlier and others have changed it since.

| option | why not |
| --- | --- |
| Spare the later rows for everyone, as `08d015a` did. | With the cache on, which is Spark's default, a TRUNCATE leaves rows from before it began. |
| Take them, as an ordinary catalog does. | An overwrite that finds no rows takes those that it never read. |
| Withhold statistics, so that Spark writes position deletes. | It never does for a TRUNCATE or a DELETE of all rows. With the cache on they would miss earlier rows, and `REPLACE WHERE` would always fail. |
| Take a client that loads a table twice to have no cache. | A session's first TRUNCATE loads once, and `REFRESH TABLE` makes a cached one load twice. |

It costs two settings, and that one more refusal for those who lack them. No format changes. **What is left:** without the property, an overwrite from a kept DataFrame with no rows still takes unread rows if it leaves others in the table, or if the header is sent.
Java's client still gives up a DELETE of whole files by itself if a new file matches in part. At `08d015a` it did not, because its reload was stale.

**The tests.** [test_drops.py](../test/readers/test_drops.py). By hand, twelve ways to overwrite a table from itself, with a row arriving before each load and five filters each, lost and doubled nothing.
