# Nodes on a full store said that they take writes

**Who found it.** The independent test that checks recorded requests. Every write got 503 with the advice to try another node, while `turntable_ready` was 1 and `/readyz` 200. So no alert fired.

**The cause.** A node probes the store with an empty object, which a full store still takes.

**The fix.** It is partial. `turntable_ready` is 0 while the store has no room, and a write's 503 says that the store is full.
`/readyz` still answers 200. A 503 was considered, but not tried: the store is full for all nodes at once, so Kubernetes and HAProxy would take them all out of service, and with them the deletes that free the store. That needs separate checks for writes and for a balancer.

**The tests** are `TestAFullMainStoreRefusesRowsBeforeAnyUploadAndSaysSo`, and `nodes-on-a-full-store-say-that-they-take-writes`, which is still expected to fail.

**What it costs.** Nothing.
