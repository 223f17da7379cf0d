# The nodes' own dialling kept a slow listener's queue full

**Who found it.** An [earlier check](r4-35-checks.md#why-one-node-could-not-use-the-store), and then the independent test of waits. A proxy that accepts 30 connections a second hung for 70 s. In one run, no node had written 8 minutes later.

**The cause.** Each unanswered attempt took a new connection, about 45 a second from three idle nodes. A connection stays in the listen queue after its client has hung up. Once the wait there was longer than any request lingers, the proxy accepted only dead ones.

**The fix** is in `internal/store/silence.go`. When eight new connections have been made, and the store has answered nothing for as long as an attempt may take, dials take turns. The pause is a sixteenth of the silence, up to 3 s. Any answer, or a refused or closed connection, releases all that wait. A request that is still waiting to dial takes no place among those that linger.
In the case, 244 connections then waited after the outage, and all nodes wrote after 9.2 s.

**Considered, but not tried.** A growing pause between probes would slow the recovery from every kind of outage, and would leave reads and maintenance dialling. A bound on open, unanswered connections misses those that were hung up, which fill the queue.

**The tests** are `nodes-keep-a-slow-listeners-queue-full` and `TestAStoreThatHangsIsLeftFewConnections`, which allows 100 connections and counts 1,381 without the pause. `TestUploadsResumeSoonAfterAnOutage` guards the recovery from a pause, a kill and a cut.

**What it costs.** If a store takes connections during an outage and never answers or closes them, even afterwards, a node finds its return up to one pause later.
Each node still adds a connection every 3 s. So with many nodes or a hang of many minutes, so slow a listener needs over 15 s to empty its queue.
