# Every door is timed

Each interface had been measured alone, if at all, and on the benchmark's narrow rows. `make doors` sends the same rows through 43 of them, and checks each answer.
The slowest were `load` and both clients' appends, whose own checks took more CPU than the node. No answer was wrong.

## Method

- Three nodes on one machine, with the bundled store and no added latency. Each door has one client, so this is what one caller waits, and not what a cluster can take.
- There are four shapes: narrow (8 columns), wide (403, mostly null), nested (structs, lists and a map), and text (a median of 150 words, and up to 40,000). Values are skewed, and in several scripts.
- Each comes as one row, as 4 MB and as 32 MB of NDJSON. The largest has about 190,000, 14,000, 35,000 and 3,300 rows.
- HTTP and the clients' appends send 2 MB at a time. `/v1/writes` and the writers make writes of ten rows. Go's rows are maps, and Kafka's client is franz-go.
- Reads, lookups and deletes come after a checkpoint, on a cluster whose epochs last 500 ms. Followers and consumers catch up: their delay at the head is not timed.
- The profiles were of seed 1. The tables are of `--seed 52`, with the four shapes side by side on 32 cores, each on its own cluster.

## The roofline

No door is near the hardware: to copy 32 MB takes about 10 ms. A node spends about 0.4 s to parse, hash and compress it, and its profile is flat. The largest single part, zstd, is a sixth.
So a door that sends one write at a time can at best match bare HTTP, and a client can at best add its language's JSON encoder. Those were the targets.

## What was slow, and what each change gains alone

These figures are from a machine with a load of over 100, so trust the CPU more than the wait.

**`load`** decoded each line with `encoding/json` to see whether a type would change a value, and each nested value once more. It then waited for the write before it read on.
Each cell has the seconds and then the command's CPU seconds, as medians of three alternating runs on 32 MB. Each row adds one change.

| | narrow NDJSON | nested NDJSON | nested CSV | inferring, wide NDJSON | inferring, wide CSV |
| --- | --- | --- | --- | --- | --- |
| before | 3.47, 2.56 | 4.29, 3.67 | 6.09, 4.09 | 5.27, 4.80 | 4.06, 3.64 |
| walk each line by the table's types, with the node's scanner | 1.86, 1.05 | 2.24, 1.14 | 3.13, 1.87 | 5.21, 4.89 | 3.94, 3.64 |
| prepare four batches ahead | 1.16, 0.95 | 1.45, 1.05 | 1.67, 1.77 | 5.53, 4.99 | 4.09, 3.66 |
| infer in the same two ways, and only count a short number's digits | 1.09, 0.84 | 1.18, 0.98 | 1.66, 1.72 | 1.14, 1.22 | 1.58, 1.79 |
| copy less | 1.07, 0.73 | 1.57, 0.88 | 2.12, 1.25 | 1.10, 1.10 | 1.61, 1.73 |

The last change saves CPU, but showed no gain in the wait. Reading ahead holds five more batches of 2 MiB. Several writes at once would be faster still, but rows must land in the file's order.

**The Go client** searched each row by reflection, once or twice, for what JSON would change. One search that allocates nothing now clears most rows.
In one run of `BenchmarkEncodeRows`, 1,000 structs fell from 18.2 ms to 5.1, and maps from 33.8 to 10.1. `encoding/json` alone takes 2.4, and 8 to 10.

**The Python client** searched every dict for bytes. It now does so only if the encoder has met some.
In one run, 4 MB of wide rows fell from 0.49 s of CPU to 0.29, nested ones from 0.38 to 0.19, and narrow ones from 0.36 to 0.28. `json.dumps` alone took 0.30, 0.13 and 0.24.

## Before and after

These are the seconds for 32 MB in three alternating pairs of runs, `7e6b55c9a` → `11dea38f5`. Only the newer build ran the other 34 doors as well.

**The host was not quiet.** The machine's cores waited for it for 315, 303 and 1 s in the old build's runs, and for 10, 130 and 1 s in the new one's. So the first two pairs overstate the gain, and the third is the fair one.
Even there HTTP, whose path for these rows did not change, was 1.2 to 1.4 times as fast. The changed doors were 1.3 to 3.7 times as fast. Gains under 1.5 are therefore not shown to be real: both appends and Python's writer on text, and `load` of wide CSV.

| door | narrow | wide | nested | text |
| --- | --- | --- | --- | --- |
| HTTP NDJSON | 2.7, 1.4, 1.0 → 1.6, 1.4, 0.7 | 2.6, 1.6, 1.1 → 1.8, 1.4, 0.8 | 2.2, 1.5, 0.9 → 2.0, 1.4, 0.8 | 2.5, 1.7, 1.2 → 1.9, 1.6, 0.9 |
| Go Append | 6.1, 4.3, 3.5 → 3.8, 2.9, 1.7 | 6.8, 4.9, 3.6 → 4.2, 3.3, 1.8 | 8.6, 5.6, 4.4 → 4.1, 3.9, 1.9 | 4.8, 2.1, 1.6 → 2.7, 2.0, 1.2 |
| Go writer | 4.4, 3.6, 2.6 → 2.3, 2.2, 1.3 | 3.4, 3.8, 2.2 → 1.7, 1.7, 1.0 | 5.7, 4.7, 3.0 → 3.0, 2.4, 1.3 | 1.3, 0.7, 0.7 → 0.7, 0.6, 0.2 |
| Python dicts | 10.0, 8.4, 5.5 → 7.7, 6.0, 3.0 | 10.3, 8.4, 6.1 → 4.3, 4.7, 2.6 | 9.7, 8.3, 5.1 → 3.9, 4.1, 2.7 | 4.9, 2.5, 1.6 → 3.2, 2.5, 1.2 |
| Python writer | 52.2, 36.7, 21.3 → 18.7, 32.0, 12.1 | 24.4, 18.0, 9.7 → 5.2, 11.8, 4.8 | 26.5, 17.6, 9.3 → 6.3, 10.5, 3.9 | 3.2, 2.4, 1.5 → 2.3, 2.2, 1.0 |
| load CSV | 3.4, 3.2, 1.9 → 1.2, 2.1, 1.0 | 4.3, 3.5, 2.1 → 1.3, 2.2, 1.4 | 10.2, 8.5, 5.7 → 1.9, 3.2, 1.6 | 4.2, 2.6, 2.3 → 2.7, 2.6, 1.3 |
| load NDJSON | 5.6, 5.2, 3.3 → 1.3, 2.3, 1.2 | 5.5, 5.2, 3.2 → 1.3, 2.7, 1.2 | 8.7, 7.5, 4.5 → 1.5, 2.4, 1.3 | 6.0, 3.3, 2.1 → 2.8, 2.3, 1.2 |
| load CSV, new table | 6.2, 6.9, 4.6 → 1.8, 3.4, 1.9 | 12.4, 12.2, 6.1 → 2.4, 5.2, 2.6 | 7.1, 7.5, 4.4 → 2.1, 4.2, 2.1 | 5.7, 4.6, 2.7 → 3.1, 2.7, 1.4 |
| load NDJSON, new table | 11.5, 11.0, 6.8 → 2.1, 3.6, 2.1 | 17.1, 14.1, 6.6 → 1.7, 4.2, 1.8 | 6.3, 6.1, 3.7 → 1.7, 3.4, 1.9 | 6.4, 5.7, 3.3 → 2.3, 3.0, 1.4 |

## All doors

Milliseconds at `11dea38f5`, as the median and the range of the same three runs. The last four columns are for 32 MB.

| door | one narrow row | narrow | wide | nested | text |
| --- | --- | --- | --- | --- | --- |
| in: HTTP NDJSON | 44 (19–51) | 1396 (729–1622) | 1372 (753–1771) | 1380 (781–1992) | 1587 (876–1869) |
| in: HTTP NDJSON, gzip | 23 (17–38) | 1236 (822–1405) | 1644 (848–1813) | 1579 (760–1826) | 1807 (861–1861) |
| in: HTTP NDJSON, zstd | 32 (13–49) | 1404 (716–1713) | 1473 (781–1937) | 1417 (799–2029) | 1694 (870–1712) |
| in: HTTP JSON array | 31 (9–33) | 1144 (647–1636) | 1625 (636–1687) | 1326 (700–1905) | 1537 (754–2333) |
| in: HTTP CSV | 28 (14–44) | 1457 (664–1690) | 1725 (844–1859) | 1792 (1208–2281) | 1319 (750–2056) |
| in: HTTP Arrow | 31 (9–41) | 965 (468–1494) | 1426 (725–2237) | 1497 (640–1737) | 1449 (712–1674) |
| in: HTTP NDJSON, keyed table | 26 (8–29) | 1365 (592–1653) | 1517 (707–1639) | 1426 (650–1522) | 1568 (781–2178) |
| in: HTTP /v1/writes | 30 (12–35) | 2494 (991–2811) | 1442 (758–1488) | 1553 (742–1714) | 1324 (621–1596) |
| in: Kafka | 95 (39–131) | 824 (504–987) | 1117 (719–1357) | 1186 (648–1434) | 1040 (651–2232) |
| in: Go Append | 30 (24–57) | 2869 (1661–3791) | 3274 (1814–4185) | 3890 (1895–4135) | 1981 (1217–2690) |
| in: Go writer | 62 (21–93) | 2160 (1334–2329) | 1668 (1021–1690) | 2371 (1307–2972) | 582 (244–692) |
| in: Python dicts | 51 (21–59) | 5977 (3034–7739) | 4275 (2567–4745) | 3927 (2700–4077) | 2466 (1152–3169) |
| in: Python frame | 54 (44–94) | 1092 (517–1569) | 2624 (1726–4019) | 1840 (983–1871) | 1483 (597–1778) |
| in: Python writer | 65 (20–86) | 18742 (12082–31960) | 5172 (4801–11808) | 6328 (3908–10509) | 2196 (1016–2263) |
| in: load CSV | 182 (155–317) | 1167 (1043–2060) | 1436 (1332–2229) | 1904 (1559–3211) | 2582 (1313–2681) |
| in: load NDJSON | 180 (162–346) | 1287 (1163–2304) | 1274 (1216–2674) | 1494 (1337–2391) | 2297 (1153–2809) |
| in: load Parquet | 176 (120–387) | 723 (569–1212) | 1241 (1169–2550) | 935 (915–1634) | 1944 (869–2100) |
| in: load CSV, new table | 173 (139–375) | 1857 (1806–3360) | 2637 (2441–5177) | 2103 (2067–4250) | 2738 (1366–3129) |
| in: load NDJSON, new table | 176 (167–410) | 2116 (2114–3571) | 1811 (1670–4224) | 1897 (1730–3363) | 2260 (1429–3050) |
| in: DuckDB INSERT | 110 (109–362) | 1175 (736–1704) | 2225 (1641–3963) | 2163 (2102–3698) | 2187 (1443–2637) |
| in: PyIceberg append | 193 (156–435) | 1223 (952–2114) | 2221 (1695–4730) | 2154 (1899–3906) | 2019 (1447–2615) |
| out: HTTP NDJSON | 4 (3–7) | 327 (242–647) | 696 (467–1261) | 301 (253–728) | 256 (223–394) |
| out: HTTP CSV | 3 (2–9) | 314 (219–451) | 454 (307–992) | 475 (279–820) | 242 (230–387) |
| out: HTTP Arrow | 2 (1–9) | 206 (157–314) | 502 (388–919) | 311 (208–544) | 222 (219–399) |
| out: HTTP Arrow, keyed table | 3 (2–8) | 204 (191–426) | 470 (449–863) | 288 (241–639) | 226 (221–399) |
| out: HTTP follow | 4 (2–8) | 289 (213–463) | 682 (621–1217) | 255 (232–485) | 178 (163–365) |
| out: read command | 75 (64–193) | 458 (423–1119) | 951 (840–1489) | 393 (315–986) | 393 (385–979) |
| out: Kafka | 9 (9–21) | 218 (209–520) | 455 (449–894) | 337 (229–612) | 269 (213–439) |
| out: Go Rows | 3 (3–9) | 335 (261–553) | 543 (478–857) | 308 (283–670) | 241 (231–397) |
| out: Go Follow | 9 (8–28) | 320 (272–538) | 538 (522–1191) | 350 (282–507) | 225 (217–461) |
| out: Python read | 6 (4–15) | 239 (198–431) | 565 (426–810) | 297 (260–582) | 286 (235–466) |
| out: Python follow | 8 (7–17) | 1598 (1580–3332) | 1915 (1797–4487) | 3667 (2442–6077) | 317 (261–937) |
| out: DuckDB | 23 (16–51) | 139 (125–246) | 233 (216–404) | 256 (200–433) | 172 (157–311) |
| out: DuckDB, keyed table | 23 (16–45) | 132 (98–282) | 248 (245–470) | 238 (191–375) | 164 (155–241) |
| out: PyIceberg | 36 (34–62) | 79 (74–124) | 188 (144–380) | 115 (94–228) | 135 (104–175) |
| out: PyIceberg, keyed table | 48 (36–93) | 61 (60–104) | 317 (235–479) | 116 (92–226) | 121 (109–219) |
| lookup: 100 in turn | 278 (272–544) | 469 (457–1056) | 979 (644–1246) | 896 (704–1569) | 1312 (1013–2517) |
| lookup: 100 in turn, keyed table | 285 (267–678) | 662 (546–1168) | 871 (783–1771) | 1052 (777–2414) | 1499 (984–2154) |
| lookup: a list of 200 | 9 (6–19) | 142 (110–219) | 84 (83–141) | 181 (123–269) | 197 (144–214) |
| delete: the busiest customer | 34 (20–83) | 67 (50–141) | 37 (21–58) | 51 (27–88) | 50 (25–88) |
| delete: half the customers | 20 (19–60) | 80 (58–123) | 37 (29–68) | 41 (26–71) | 30 (23–107) |
| delete: half the customers, keyed table | 41 (23–57) | 63 (49–172) | 89 (34–100) | 40 (35–76) | 50 (37–63) |
| delete: the busiest customer, DuckDB | 91 (69–179) | 143 (95–275) | 299 (128–384) | 138 (83–255) | 122 (94–260) |

## What is left

- **Python's writer is now the worst door:** 12 to 32 s for 19,000 writes of ten narrow rows, where Go's takes 1.3 to 2.3. A profile showed about 0.1 ms for each write, spread over its name, its future and locks.
  That explains only 2 s. The nodes also spend two to three times the CPU that Go's writer costs them in two of the runs, which suggests small bundles. That was not followed up.
- Eight times the rows took about eight times as long or less, within the noise, with two exceptions in all three runs. A wide Python frame took 10 to 14 times, as it passes the 16 MiB at which it goes in pieces.
  Python's follower of nested rows took 9 to 18 times, perhaps because the test keeps every dict. Neither was profiled.
- In one run of 19 doors from 20 MB of narrow rows to 160, the worst growth was 10.8 times, for `/v1/writes`. On an overloaded machine that door twice took three to five times its usual time. The cause is not known.
- Python's follower spends two thirds of its time in `json.loads`, and was left as it is.

## Files as people save them

A CSV, an NDJSON and a JSON file were each saved again with one thing changed, in 139 ways, and loaded into new tables. The 76 of CSV also went into a table with types. No value was changed in silence.
In a new table, `$1234.50` and `inf` make a string column, a spreadsheet's day numbers stay numbers, and `""` is the empty string. `load` prints the types that it chose.

Reading the slow check found what those files did not. Three kinds of value were changed without `--allow-rounding`, and each now stops the load:

| value | why it passed | test |
| --- | --- | --- |
| 16777217 in a `list<float>`, from JSON | The filter that spared lines from the check knew only of floats that were whole columns. | `TestInnerValuesAndMapKeysAreKeptOrRefused` |
| a map's key, such as `007` or a time with nanoseconds | Only a map's values were checked. | the same |
| a time as a number with nanoseconds, in any format | The check did not know the column's unit. | `TestATimeAsANumberKeepsItsNanosecondsOrIsRefused` |

## Wrong guesses

- Long text was expected to show a slow path in the node. It costs about as much for each byte as the other shapes.
- The first harness expected an engine's load to bring a checkpoint. It does not, hence the short epochs. It also resumed followers after version 1, which had rows, and so waited for ever.
- Go's maps seemed to come back changed. `encoding/json` sorts their keys, and a `map` column keeps the order that it is sent.
