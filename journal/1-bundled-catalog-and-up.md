# The bundled catalog, and `up`

All figures are from a 32-core machine that was busy with other work (load average 30 to 50).

## gRPC on a port of its own

With TLS on one port, etcd passes gRPC through `net/http`. We start etcd without client listeners and serve its gRPC
handlers ourselves, which we needed anyway, to answer other members before etcd runs
([2-forgetful-catalog-members.md](2-forgetful-catalog-members.md)). Three members, 384 writers on 48 connections, one
compare-and-swap of 200 bytes each, 6 s a run, alternating:

| | transactions/s | CPU a transaction, all members |
| --- | --- | --- |
| gRPC's own transport | 24,800 · 16,800 · 16,600 | 350 · 406 · 371 µs |
| through `net/http` (a one-line change, not kept) | 22,700 · 18,700 · 17,100 | 489 · 524 · 472 µs |

We expected a higher rate and did not get one: the rate followed the machine's load. It does save a quarter of the CPU.

## Elections

Heartbeats every 50 ms and a timeout of 750 ms. From `kill -9` of the leader to the next write took 0.81 to 1.25 s
(median 1.08, ten kills). We did not try shorter timeouts: a leader sends no heartbeats while it waits for its disk, and a needless
election costs as much as a needed one. A lone member uses 100 ms, which only shortens its start.

Stopping all three at once took 6.5 s, because the leader waited for a successor that was stopping too. It now waits 0.5 s.

## `up` leaves nothing behind

| option | what it misses |
| --- | --- |
| One process group | Ctrl-C reaches all parts at once, so nodes cannot drain; `kill -9` of `up` reaches none. |
| Linux's signal on the parent's death | Parts restarted by hand, and other systems. |
| A file that `up` keeps locked, and that each part waits on | A part that is paused, or has not looked yet. |

We use the last two together. The file's random name is in each part's environment, which also lets `up` recognise a part
that was restarted by hand, and wait for it to stop, without ever trusting a process id.

`up` was ready in 0.8 s with 3 nodes, 1.1 s with three catalog members, and 2.0 s with 48 nodes and three members (one run
each, early on).

We first meant to keep a directory's ports in it. But then `--base-port` would be ignored on the second run, so instead a
member rewrites the stored addresses from its flags.
