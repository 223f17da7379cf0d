# One connection layer, and floods

**Problem.** Each door had its own bound on connections and its own recheck of tokens, and together they claimed more descriptors than a node has. 13,000 Kafka connections took a
node past 1.1 GiB. HTTP had two ways around net/http's server, `refuse.go` and `park.go`, which depended on the order of its calls. That server, the clients' sockets and the
scheduler took about 73 µs of a write's 228.

## Serving HTTP

| option | result |
| --- | --- |
| Keep net/http's server, with a fast path for plain writes beside it | Not built. Each connection must be passed back and forth, which is what made `park.go` fragile, and there are two paths to attack. |
| fasthttp's server | Not built. Its handlers are not told when a client leaves, which followers need, and ours and Iceberg's are written for net/http. |
| Our own loop, with fasthttp's parser for writes (the commit "Try fasthttp's parser") | Reading a request took 4.1% of a node's CPU, against 4.2% with net/http's, in one profile each at 15,000 writes/s. The handler's `http.Request` has to be built either way. |
| **Our own loop, with `http.ReadRequest`** | One path for every request, and no parser of our own. Only the response's framing is ours. `FuzzServer` compares the whole with net/http's server. |

The gain comes from not starting a goroutine for each request to watch its client, from setting fewer deadlines, and from reading an ordinary write in one system call.
Only requests without a body are watched, so a write whose client has left still lands. Unlike net/http, the server refuses an empty `Host`, and closes a connection whose unread body is over 64 KiB or of unknown length.

Three nodes of four cores, from idle to 36,000 writes/s for 20 s, in three alternating runs on a machine that ran nothing else:

| | CPU a write, µs | p99 over the run, ms | the worst second's p99 from the third on |
| --- | --- | --- | --- |
| before | 236; 201; 208 | 258; 184; 258 | 317; 204; 266 |
| after | 207; 183; 176 | 200; 189; 184 | 216; 174; 173 |

That saves 19 to 32 µs, where the aim was 30. Most of what is left is three system calls. The first second's p99 is 310 to 330 ms.

## Connections

Package `door` has one `limit.Limit` for connections, one for handshakes, and one for the bytes of whoever has yet to show a token. Strangers count as one token, with their addresses as its tables.
If each address were a token, a thousand of them with one connection each could push out a pool of depots that share one.
Headers are now counted before they are parsed, so a byte is charged 4 and not 24, and TLS records need not be followed. An idle connection has no buffer, but for 4,096 plain ones.
A Kafka connection has a second goroutine only while it owes answers.
One node with 15,000 TLS depots peaked at 591 MiB before and at 644 after, because each kept the stack of its last write. A connection that is seldom used now waits in a new goroutine, and the peak is 564 (one run each).

| beside one client that (`test/neighbours`, one run each) | the depots' p99, times what it is alone | a node's peak, MiB |
| --- | --- | --- |
| holds 13,000 Kafka connections | 1.1 | 359 |
| opens more than the node allows, through both doors; measured once the node is full | 1.2 | 403 |
| starts 10,000 handshakes a second | 1.3 | 111 |
| does so from another address, while each of the depots' writes needs a handshake | 1.1 | 112 |

On a machine with a load average near 80, the first three gave 6.6, 8.8 and 2.2. The second case first gave 6.3 on the quiet machine too, when it waited for the wrong door to close a connection, and so measured 9,000 bodies timing out at once.

## Floods

Three nodes of one core, three such clusters at a time on 32 cores, three runs unless fewer are shown. Offered 15,000 to 18,000 writes/s, they took 13,000 to 13,500 while they refused every other write.

| writes/s in a flood of 15 s | refusing every other write | **refusing one in eight** | seconds until normal |
| --- | --- | --- | --- |
| 48,000 offered | 10,934; 14,212; 13,972 | 16,349; 17,400; 16,309 | 2; 2; 4 |
| the same, to one table | 13,271 | 17,693 | over 6 |
| the same, from clients that retry on a new connection after 1 s | 6,039; 9,527 | 11,261; 10,741 | 4; 3 |
| 12,000 on a third of the CPU | 2,985; 3,297; 3,201 | 4,294; 3,970; 4,222 | 4; 2; over 6 |

No node was evicted in any run. A refusal costs a third of a write, so refusing every other one took a quarter of the CPU. The wait from which a node refuses seven in eight went from 2.5 s to 3 s in the same commit.
Before requests of clients that had gone were dropped, the third row was 2,251, and the nodes did not recover.

**Wrong guess.** We first made `Accept` queue with the requests. The rush then waited in the kernel, where the node could not see for how long, and it refused 2 writes while nearly all timed out.

## Not solved

- If the best rate is taken to be the 17,000 that a flood now gets, a third of the CPU keeps about 74% of its share, and impatient clients about 65%.
- Recovery within 3 s held in 4 of these 9 runs. In most of the others no queue was left, but single seconds had a p99 of 250 to 600 ms. We think that is the checkpoints which are owed, on the one core.
- A store that takes 8 MiB/s kept 10,129 writes/s in a flood, and p99 was still about 500 ms 6 s after it. Nothing was changed for that.

## Changed tests

`TestAQueueToBeReadIsRefusedOnceItStandsButNeverWholly` demands exactly one refusal in eight, where it demanded one in two. `FuzzPlainWrite` became `FuzzServer`, with all its seeds.
`TestAParkedConnection…` and `TestRepeatedRefusalsBypassNetHTTP…` became `TestAnIdleConnection…` and `TestRepeatedRefusalsKeepTheConnection…`, and no longer look for parking or a bypass.
`TestATLSRecordCostsNothingUntilItIsWhole` went with the code that followed records. The tests of handshakes and of Kafka's bounds moved to package `door`.
