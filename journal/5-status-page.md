# The status page

## The problem

The page shows the whole cluster, but no node knows it: only a table's holder knows who waits for it, and
each node counts only its own writes. It must also keep working while nodes die, and cost writes nothing.

## How one node learns about the others

We built only the last of these; the others fell on reasoning, not on numbers.

- **The browser asks every node.** It would need CORS, a route to each node and trust in each one's
  certificate, and a user behind a load balancer has none of them.
- **Each node puts its figures in its pulse in the catalog.** Every cluster would pay all the time, in the
  part that limits throughput, and the page would go blank just when the catalog is the trouble.
- **The node asks the others over HTTP with the viewer's token.** That spreads a token to whatever URL is in
  the view, and needs nodes to trust the certificates meant for clients.
- **The node asks over the peer connections.** They are authenticated and open already. A watched node costs
  2(N−1) messages and one catalog read a second, however many tabs are open, and an unwatched one nothing.
  These messages count in `turntable_peer_messages_sent_total`, so close the page before a benchmark.

Nodes send the buckets of their histogram rather than their own p99, since percentiles can't be averaged.

## What we saw

`docs/status.png` is 12 nodes with cloud latency at 1,000 writes/s on a shared machine, with a holder killed and
started again. Over that run the benchmark measured a p50 of 44 ms and a p99 of 80 ms from outside. The page
showed a p50 of about 40 to 45 ms and a p99 of 70 to 100 ms, with one second of 125 ms at the kill. So its p99
tends to read high: the buckets are 1.5 times apart, and we interpolate as Prometheus does. We kept them, so that
the page and the dashboard agree.

## Holding deploy/ against the real thing

The test that compares the alert rules with a new node's `/metrics` found that three of the series they use did not
exist until their first event, which `rate()` would then have missed. They now start at 0. The rules' own test was
at first vacuous: without an `interval`, this `promtool` had no samples left at the time we asked about, so
"a healthy cluster raises nothing" passed. The opposite test, that every rule fires, is what showed it.
