# Mistakes that can be mended, and deletes of any size

A new user meant `--keep 6m` as months, and lost 133,113 rows from every version. Deleting 40 customers took 40 requests, and a delete of over a million
scattered rows was refused. Options without figures were ruled out by argument, and not built.

## Which expired rows stay in earlier versions

| option | why not, or why |
| --- | --- |
| All of them. | A table's size and history would follow `--erase-within`, not its rule. |
| Those of a rule's first expiry. | A rule that takes nothing at first would hold the history back for no reason, and a large first expiry is several versions. |
| Those that were too old when the rule was set. | Under `6m`, the rest go for good within six minutes. It also takes a second search. |
| **Those that were in the table when the rule was set.** | Chosen. The rule records the next row id, so one search serves. Until they have all expired, the table is larger by up to half of `--erase-within`. |

They go into the same list as deleted rows, so erasure treats them alike.

## A least time for getting rows back

At first a round of erasure took all that had been removed so far, so one that was due anyway could take a mistake's rows a second later.

| option | why not, or why |
| --- | --- |
| Store each list's newest epoch, and take the lists that are old enough. | Lists are merged, so under steady deletes none ever would be. |
| Let each round mark the lists for the next. | A new stored field, and rows that are overdue after an outage would wait once more. |
| **Fixed periods. A list has one period's removals, and a round takes those of the period before last.** | Chosen. Nothing new is stored, and rounds are no more frequent. |

The deadline was already three periods: one of waiting, one for the round before, and one for the row's own. Rounds now begin only where periods do, so the round before runs during the wait.
The price is that rows stay one or two periods and not up to one, and that a round may take one period, where one and a half would have done.

## Deletes of any size

The limit came from the message to the holder, which subtracts the rows that other removals have taken meanwhile.

| option | why not, or why |
| --- | --- |
| Raise the limit. | The ids share a link with heartbeats, and the holder would work on them in its one goroutine. |
| Let the holder fetch them from the store. | The same work, and every origin's sets in one node's memory. |
| Several versions. | A reader could see half of a delete. |
| **Send only their range, and land the delete whole if no other removal has touched that.** | Chosen. The ids go into a pack as before, and the record is that of any large delete. |

Alone, that starves behind a stream of small deletes. So the holder keeps the table's other removals back from the first try until the next, for at most 8 s. Only progress depends on that time.
Under `--turns classic` each node is its own holder, so there it does not help. Each node runs one such delete at a time, which bounds its memory by the table and not by the number of clients.

On one node of a shared machine, four deletes at once of every other row peaked at 444 MiB for 240 million rows, and at 1,001 MiB for a billion. It still grows with the table, since readers and
checkpoints hold whole sets too. The run with a billion found that the answer was lost after two minutes, and that the clients gave up far sooner.

## Lists

A list of values is a condition with several keys, each looked up as `eq`'s is. One filter in 800 matches a key by chance, so 256 keys leave a quarter of the files, and 1,000 would leave 71%.
Beyond 256 only bounds are used. Fewer indexes are asked at once as the list grows, which keeps the bytes in flight as they were.

## A producer's dedup index does not stay level

A repeat must get its first version, and another body under the same number must get 422, both without a time limit. That takes the version and digest of every write: 48 bytes and 3 of filter, or about 13 GB a day at the Harrowgate load if all writes are numbered.
The holder's memory is level already, since it needs only each producer's ranges of numbers. Dropping the rest once the history is trimmed would leave only a choice of wrong answers:

- *Duplicate* for any old number acknowledges, and loses, the writes of a reinstalled depot that counts from 1 again.
- *422* for any old number is safe, but refuses a true repeat, which the API promises to recognize after an expiry.

We changed neither. The second is the one to take if the promise may be narrowed.

## Writers beside deletes and retention

`turntable bench --retention 20s` runs that load and checks it. All figures are the p99 over all tables, on three nodes at cloud latency, on a machine that others kept busy.
Run one after the other, two pairs gave 58 and 59 ms without it, and 68 and 67 ms with it, but the generator itself was twice as late in the slower runs.
Run side by side, so that they shared the noise, two pairs gave 92 and 72 ms without it, and 96 and 72 ms with it. [The benchmarks](r5-earlier-benchmarks.md#real-depots-and-retention) have short runs on a quiet one.
