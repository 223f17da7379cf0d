# An attack on the doors and the account

Someone who had written neither tried new bad neighbours (`test/neighbours/strange_test.go`). Each figure is from one run, on a machine with a load average of 70 to 110,
so only refusals, memory and large changes of p99 mean anything.

| beside one client that | before | after |
| --- | --- | --- |
| asks for `/metrics` on 3,000 connections, with no token | 117 of 1,500 writes got 503; p99 50 times | no refusal; 0.8 times |
| pipelines tiny requests on 2,000 connections | 6.4 times | 0.8 times |
| sends 60 KB of headers with 15,000 reads that must wait | 1,246 MiB; 11 got 429 | 736 MiB; no refusal |
| loads a wide table's Iceberg view on 12,000 connections | 1,448 MiB | 796 MiB |
| floods one table, and writes to 200 others | 26 got 429; 14 times | no refusal; 7.5 times |
| asks Kafka's Metadata for unknown topics | 8 got 429; 45 times; 757 MiB | no refusal; 5 times; 162 MiB |

## Choices

- **Headers and unread answers** are charged to the door's one bound on memory, which used to forgive a request once it had shown a token. That replaced a special case for the headers of unfinished bodies.
  Places, as reads have, were the other option. But an Iceberg load may wait for seconds, and honest ones would have been refused.
- **Answers without a token** are built in one place and sent afterwards. The metrics library has a bound of its own, but a few clients that do not read would keep every scraper out.
  `/healthz` and `/readyz` take no place, since a load balancer must not wait behind a flood.
- **The spare room.** A token that holds over half of a room gets only half of what is spare. We first applied that to every client that is spared within a large holder.
  `TestOneClientCannotTakeAllTheRoom` showed that this also hit other tokens that write to the flooded table.

## Not solved

- A flood of one table with many tokens, a flood of one table with writes to many others, and floods of unknown names still raise the depots' p99 three to eight times, though none is refused.
  So do 6,000 followers with a filter each. On that busy machine the older floods also gave two to eleven times, so this needs a quiet one.
- A node that is short of CPU refuses the largest *writers*. If the shortage comes from other requests, those are the depots. That was seen only before these fixes, and with a load average over 100.
- A follower that has sent over 8 KiB after its request is not told that its client has gone until it has rows to send.
- Like net/http, the server keeps a connection whose request had both `Content-Length` and `Transfer-Encoding`, and ignores the latter in HTTP/1.0.
