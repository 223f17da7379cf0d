# After a fork, the Python client took other processes' answers

**How it showed.** A tester found it, with no fault. A program used a `Client`, and then handed work to a `multiprocessing.Pool`. Of 160 writes, about ten got a `Receipt` and were not in the table,
and as many were `Refused` and had landed. Nearly half of the reads returned the rows of another query.

**The cause.** The children inherited the parent's open connections. All wrote their requests into one socket, and each took the next answer that came.

**The fix.** Each process has its own pool of connections and its own lock, which it makes at its first request. The Go client has no such twin, since a Go program can't fork without starting anew.

**The test** is the case `python-client-crosses-answers-after-a-fork`.

**The cost** is a new connection for each child.
