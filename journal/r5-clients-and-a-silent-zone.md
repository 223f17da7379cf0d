# Clients race questions, and not writes, to leave a silent zone

With three of nine nodes silent, the Go client waited up to 70 s and the Python client 30 s; both now wait about 2 s, once.

**The causes.** A silent node cost a whole `TryTimeout`, which doubled across different nodes. The next URL in the list was often in the same zone. And a silence was forgotten after 10 s.

| option | verdict |
| --- | --- |
| A shorter timeout | It turns a slow store into an outage. Not built. |
| Send a named write to a second node after a delay | It doubles the load exactly when the cluster is slow, and helps no read or unnamed change. Not built. |
| Ask all nodes whether they are ready | At the peak day a silent zone would set off about 400,000 TLS handshakes a second (worked out). Not built. |
| **Ask the silent node, and then one more every 200 ms** | Chosen. The node is left only if another has answered, and it has had twice as long. |

The client needs no zones' names. After one silence it uses only nodes that it has heard from since, and asks each other one in the background, at most every 10 s.

**Measured,** once, on a machine with a load average over 100. The longest of 100 new Go clients' first writes took 2.1 s, and of 150 Python clients' 2.5 s (`silent-third-*`).
With the nodes frozen under 130 writes a second, the longest wait was 2.0 s in both, and none of the 1,298 writes after the first 15 s took over 1 s (`silent-zone-holds-depots-again-and-again`).

**Costs.** urllib3 can't leave a request half-way, so with several URLs the Python client runs each attempt in a thread. A wait of over 0.75 s costs a second connection to that node.

**A mistake on the way.** A node that was left in this way did not count as silent, so a call with a short `RetryFor` gave up without trying another. `TestALargeBodyGoesToAnotherNodeWhenItsOwnIsFrozen` caught it.
