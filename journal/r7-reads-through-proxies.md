# Behind nginx, a broken read looked whole

**Found by** running the product behind a real nginx 1.22 with its defaults.

**How it showed.** A node was killed during a read. `turntable read` and curl exited with 0 after about 50,000 of 1,500,000 rows.

**The cause.** nginx asks in HTTP/1.0, which has no chunks, so the answer ended with its connection. We marked a broken one by a reset. Under TLS nginx takes a reset for an orderly end, and completes the answer for its own client.
Our wrong guess was that every proxy passes a reset on as an error. The test of it had no proxy.

| option | why, or why not |
| --- | --- |
| Refuse every stream in HTTP/1.0. | It is safe, but nobody behind a default nginx could even list the tables. |
| Send chunks in spite of HTTP/1.0. | RFC 9112 forbids it, and a true HTTP/1.0 client would get the chunks' sizes among its rows. Nothing in a request shows that it is from nginx. |
| Read twice, first to learn the length. | Every read would cost double, and send nothing until the first pass had ended. The passes can differ, as after an erasure. A follower has no length. |
| End each format with a mark of its own. | CSV has no room for one, and curl would not look. |
| **Gather short answers, refuse long ones, and give our clients an envelope.** | Chosen. |

None of the others was built.

**The fix.** No answer's end is shown by the end of a connection any more, and the resets are gone.

- A client that names the envelope in `Accept` gets pieces with their lengths, and then a length of zero. That is in the body, so it holds behind any chain of proxies, even one whose last hop speaks HTTP/1.1. It is asked for and announced by `Accept` and `Content-Type`, because a proxy that dropped a header of our own from the answer alone would leave the lengths among the rows.
- Any other stream in HTTP/1.0 is gathered up to 4 MiB, within the memory of the node's connections, and sent with its length. A longer one, or a follower that would have to wait, gets 406. The status 426 would fit better, but demands the header `Upgrade`, which HTTP/2 forbids a proxy to pass on.
- Answers that are built in memory, such as Iceberg's metadata and the metrics, get a length in HTTP/1.0 too.

A follower's answer also says `X-Accel-Buffering: no`. Without that, nginx held a quiet table's rows back until it had 4 KiB.

**What it costs.** Four bytes for each piece of up to 32 KiB, and in Python one more copy of a read's bytes. Reading 3,000,000 rows five times each, alternately with the clients of 4b71e2c3 on a busy machine, the command took 0.99 to 1.33 s against 1.08 to 1.37 s in Arrow, and 1.08 to 1.51 s against 1.32 to 1.41 s in CSV.
Python took 1.52 to 1.83 s against 1.25 to 1.77 s, with 0.70 s of CPU against 0.57 s and the same peak of memory. Behind a default nginx, curl and the clients of earlier releases can no longer read over 4 MiB or follow.

**What a second test found.** The clients at first compared the whole `Content-Type`. With nginx's `charset_types *` that gains a charset, and the command wrote the lengths among its CSV and exited with 0.
Behind a proxy that sends no chunks, Python's follower waited for 64 KiB, as it had before the envelope. Both are mended.
400 gathers of 3.8 MB, 200 at a time, raised a node's peak from 170 to 414 MiB, and 116 of them got 429.

**What is left.** A program without the envelope relies on HTTP's chunks. If a hop that the node can't see ends a broken answer properly, only the envelope shows it.

**The tests.** The cases `read-through-nginx-ends-as-if-whole`, `follower-behind-nginx-gets-nothing` and `holds-every-reader-behind-nginx` held with the imitation and with nginx 1.22.1, which `TEST_NGINX` names.
Also `TestEveryStreamShowsItsEndInHTTP10`, `TestNoPartOfAnEnvelopePassesForTheWhole` and `test_envelope.py`.
