# A write that is sent again carries its receipt

**The problem.** After a promotion the writers sent kept writes like new ones. On 409 `table_altered` they started anew in whichever table had the name, with whichever columns, and they chose the writes by their own clocks. Three cases showed rows in the wrong table, changed values, and lost writes with a success.

**The rule.** A receipt has a field `resend`: the table, the generation, a digest of how the body was read, the restore and the version in which it landed, and the node's time. It goes back in place of the generation.
The node then lands the write only in that table, and only if the body is read the same. No client starts such a write anew. Earlier releases ignore all that follows the `~`, so no format is needed.

| option for the digest | verdict |
| --- | --- |
| The generation alone | An added column changes none, and `unknown=ignore` then drops its values. An alteration that is repeated gets another number, too. |
| All of the table's columns at that time, as the first trial had | A lost column that no write filled holds up every later write, and `holds-writers-resend-after-a-promotion` fails. After a restore, a write from before any surviving alteration could never land. |
| **The columns in which the write has a value,** with its counts of rows and rejects | Chosen. The headers of the parsed blocks list just those columns. |

Its price is order: a write that waits for a lost column lands after later ones that did not need it, as it did before.

**Only on request.** The first plan was to cache a digest for each schema and give it to everyone. But this one depends on the body, and most senders keep nothing. So `Turntable-Resendable: true` asks for it, and other writes only test a flag.

**Cost,** on a busy machine, for a write of 20 rows through the handler (`BenchmarkWrite`, five alternating runs):

| | median | range | allocations |
| --- | --- | --- | --- |
| 57518ada | 15.6 µs | 15.3 to 18.6 | 21 |
| now | 17.0 µs | 14.4 to 21.3 | 21 |
| now, with the header | 17.1 µs | 14.0 to 24.1 | 22 |

The noise is larger than the differences. `BenchmarkReading` takes 0.34 µs. Its first version took 4.9 µs, since it allocated room for the headers. The answer is about 55 bytes longer.

A node of 57518ada gives no `resend`. A writer then sends all that it has kept, never starts any of it anew, and says `NotKept` if it can't tell that the dropped writes were old enough.
