# A topic has one spelling of keys

**The problem.** A tombstone's key was read by the first of six spellings that fitted, and the guess was checked against samples of the table. Five bugs came of that:
three ways to remove another row, lookups of 21 s and 300 MiB, and repeats that were refused once the row that vouched for a key had gone. Each has a file of its own.

| option | verdict |
| --- | --- |
| Check object keys against the table too | Every tombstone then pays for a lookup, and rows from HTTP still show nothing. |
| One spelling, and refuse every record whose key names another row | Safe, and needs no state. But it stops producers that key orders by `{"id": CUSTOMER}` and never send a tombstone. |
| One spelling. Such a record lands, and marks its topic, whose tombstones are then refused | **Chosen** for topics without a stated spelling. The mark is stored, and the table's generation raised, before the record lands, so no tombstone that was read earlier can land after it. |
| The mark in the table's root, checked by the swap | Exact too, but it changes the write's stored form, and a mark is about one topic's producers. |

With a stated spelling the record is refused, since an admin has said what is right, and one stray record must not stop everybody's tombstones. So is that of a token with a `where`.

**No format is needed.** 57518ada ignores both fields, and guesses as it always did. If it stores the topic it drops them, which leaves the default: plain tombstones are refused, and the next miskeyed record marks the topic again.
To wait for `finish-upgrade` would have left producers of plain tombstones refused, with no remedy, for the whole upgrade.

**A frame of 8 bytes** is also a `long` from 16,777,216 on. The default refuses its tombstone, and asks the registry about no such key, which ends the 75 s of doubted schemas.

**What it costs.** A record whose key can name a row has that key parsed too. `BenchmarkHoldingRecordsToTheirKeys`, three runs on a busy machine, with three columns:

| records | keys not read | keys that are objects |
| --- | --- | --- |
| 20 | 12 to 16 µs | 25 to 28 µs |
| 10,000 | 6.8 to 7.8 ms | 11.4 to 13.9 ms |

Without a stated spelling, a plain key costs a look at its first bytes. Producers of plain tombstones need `--keys`, which is a break.

**What is left.** Rows that an earlier release stored have marked no topic. If such a topic's first record after the upgrade is a tombstone with a fitting object, it is taken at its word. The upgrade step is `--keys none`.
A repeat of a landed batch is refused if the topic's spelling has changed, or its mark has come, between the two.
