# The CPU of a write, and the memory of a connection

**The problem.** A write of 20 rows cost a node about 220 µs with TLS, and an idle TLS connection 20 KiB. The aims were 120 and 10.
**The memory was halved, but the CPU did not move.**

In a profile of 3,000 TLS depots at 5,000 writes/s, on a crowded machine, the requests' goroutines took 54% of the node's CPU. No part of that was large:
parsing took 11%, reading through TLS 9%, writing 8%, growing stacks 4.5%, HTTP's head 4%, and the account 2%. The collector spent another 2.5% on scanning stacks.
Each request ran on its connection's own stack and in its own TLS buffers, which no cache had, and which stayed while it was idle.

## Options

| option | verdict |
| --- | --- |
| An event loop on epoll, as in a prototype that took 155 µs | Not built. It had no deadlines, fairness or arrival epochs, and nearly every step of a write may wait. Each guard would need a second form, and other systems a second loop. |
| A library with such a loop, such as gnet or nbio | Not tried. They own the socket, which arrival epochs must look into, and handlers that wait would still need goroutines. |
| A parser of our own for HTTP | Not built. It could save 4% at most, and [fasthttp's saved nothing](r3-4-connections.md). |
| **Go's own poller, with borrowed stacks and buffers** | Chosen. Handlers, deadlines and guards stay as they were, on every system. |

A connection's goroutine now only waits, in 2 KiB. It does its work on a stack from `sys/stacks`, which is a coroutine of `iter.Pull`, so borrowing wakes no thread.
A write gives its stack and buffers back while it waits for its version. Stacks are limited to 2,048, since a slow client can hold one; beyond that a request runs on its own, as before.

`crypto/tls` has no way to free a connection's buffers. `door/records.go` reaches three of its fields by reflection. That is ugly, but a copy of the package would miss security fixes.
If the fields change, the door keeps working, and a test fails.

## CPU

Two nodes of two cores with TLS, 400 uneven tables, and 25 ms at the store. 17 s after 10 of warm-up, so with little compaction. Three alternating runs on a quiet machine,
with four such clusters side by side, and every answer checked. The first run before had the least CPU from its host. Each was `bench --nodes 2 --node-cores 2 --tls --store-latency 25ms --catalog-latency 5ms --rate 12000`.

| µs a write | before | after |
| --- | --- | --- |
| 12,000 writes/s by HTTP | 284; 240; 226 | 231; 235; 234 |
| the same in a second cluster, in which writes were afterwards gathered for 1 ms on their way to the machine | 269; 232; 228 | 219; 230; 233 |
| 12,000 through gateways | 196; 161; 158 | 158; 158; 157 |
| 20,000 through gateways | 150; 138; 131 | 131; 130; 138 |

No difference between the columns is beyond the noise, so the gathering was left out. Gateways save a third.
By HTTP these nodes were near their limit, and p99 in the first row was 5,591, 907 and 1,447 ms before, and 2,292, 2,427 and 1,410 after. So a loss there is not ruled out.
Through gateways at the same rate it was 119 to 127.

**The wrong guess** was that cold stacks and buffers cost much. Growing stacks fell from 4.2% of a profile to 0.6%, which the totals don't show.
These runs used a pool of connections. Depots with one each, where the gain should be largest, were not measured.

| part, in one profile of each door afterwards | HTTP, of 231 µs | gateways, of 157 µs | roofline, µs |
| --- | --- | --- | --- |
| reading the request, with TLS and HTTP | 14% | 8%, with the answer | 21 for both directions' system calls, or 2 if shared; 1 for AES |
| writing the answer | 11% | | |
| the rest of the request | 15% | 7% | 3, for the digest |
| parsing and encoding | 11% | 14% | 2 at simdjson's speed; 9 to 18 as it is, alone |
| the machine's goroutine | 12% | 21% | 3 if writes are merged by ten |
| checkpoints | 13% | 14% | 13.5, for one pass into Parquet |
| the catalog, the store, peers, the collector and the scheduler | 24% | 36% | 8 for the catalog at 60,000 writes/s |

The roofline's figures are earlier measurements of each part alone, and add up to about 60 µs. With no door at all, a write would still cost over 130 at this rate.
So 120 and 70 need less work for each write behind the door. The machine copies an entry of several hundred bytes about six times, and encodes and decodes it again for its lane.

## Memory

15,000 connections, which is about what a limit of 20,000 open files allows. Each has made one write of 3.8 KB. In KiB for each of the last 10,000:

| | heap and stacks after a collection | rise of the peak resident size while they connect |
| --- | --- | --- |
| before (one run) | 17.3 | 25.4 |
| after | 8.0; 8.0 | 18.9; 17.3; 17.8; 17.5 |

The peak includes the garbage that a node allows itself while it is short of CPU. Of the 8 KiB, 2.1 are the stack and 2.6 are TLS's state and keys.
A connection that stalls in mid-request holds about as much as before, so the limit stays at 32,768 for 1 GiB, and grows with the node's memory.

## Sessions

Tickets of TLS 1.3 are sealed with a key from the cluster's secret. A key that changed by the day would gain nothing, since the secret would give them all.
TLS 1.2 keeps Go's keys, which are random and soon forgotten, because its tickets hold the keys of the traffic.
