# A stranger killed the bundled catalog with unfinished handshakes

**How it showed.** A client with no certificate opened connections to the catalog's client port, and sent most of a TLS hello of 64 KB on each.
After 14,756 of them, in 11 s, the member passed 2 GiB, and the cluster took no more writes.

**The cause.** Neither of a member's two ports bounded the connections that had yet to show a certificate. [A node's peer port](r4-33-peer-handshakes.md) did.

**The fix.** All three ports use that bound (`socket.Handshakes`): here 512 for each, and the host with most loses its oldest.
etcd takes no listener of ours for the port between members, so [we now open and serve it](../internal/local/etcd/peers.go), with etcd's own handler, TLS and timeouts.
Under 19,000 such connections to either port the member peaked at 468 MiB, and a write landed. It costs nothing, and nothing changes on the wire.

**The test.** `TestBothPortsBoundTheirHandshakes`.

**The attack.** The port was read beside etcd's own, and tried with three real members, one of them of 08d015a: leases and hashes through it, a copy for an emptied member in both directions, a port that was taken, stops, and kills of all three.
It held. The trial found [an older fault of etcd's](r4-33-idle-copy.md).
