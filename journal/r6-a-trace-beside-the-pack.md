# A second trace beside the pack (tried, and taken out)

**The problem.** If the store loses its last pack together with the catalog, [nothing notices](r5-restore-relies-on-the-log.md#what-cant-be-known). An empty object that is stored at the same time as the pack might show the loss, without a second wait.

## The model

One write, one crash. `LOSES` is 1 if the store may lose the pack, and 2 if it may lose both objects. It was searched with `spec/check --one`.

```promela
bool pack, traced, told, crashed;
active proctype PutPack()  { if :: atomic { !crashed -> pack = true } :: skip fi }
active proctype PutTrace() { if :: atomic { !crashed && (pack || !AFTER) -> traced = true } :: skip fi }
active proctype Tell()     { if :: atomic { !crashed && pack && (traced || !WAITS) -> told = true } :: skip fi }
active proctype Crash() {
	crashed = true;
	if :: skip :: LOSES >= 1 -> pack = false :: LOSES >= 2 -> pack = false; traced = false fi;
	bool alarm = traced && !pack;
	bool loss_is_named = !told || pack || alarm;
	bool plain_crash_passes = LOSES > 0 || !alarm;
	assert(loss_is_named);
	assert(plain_crash_passes)
}
```

| the trace is stored | the answer waits for it | a plain crash | the pack is lost | both are lost |
| --- | --- | --- | --- | --- |
| beside the pack | no | false alarm | silent | silent |
| beside the pack | yes | **false alarm** | named | silent |
| after the pack | no | passes | silent | silent |
| after the pack | yes | passes | named | silent |

A trace without its pack is just what a crash leaves while the pack is on its way. Only the last row tells the two apart, and that is the second wait which [lanes](r5-lanes.md) removed. Nothing helps if the store goes back as a whole.

## The build

The second row was built: `storePack` put an empty object beside each pack, and waited for both. Nothing read them.

Three nodes took writes from twelve clients, on S3's imitated latency, and were killed ten times. If the store was killed with them, **8 of the 10 crashes left a trace without its pack**, although the store had lost nothing.
Each would have stopped tables until an operator accepted a loss. If the store stayed up, none did, since it finishes a request that it has received.

`turntable bench --nodes 3 --cloud --store-profile s3 --scale 0.1 --duration 15s`, in three alternating pairs. The machine's load average was over 200 on 32 cores, so the times say little.

| | PUT-priced requests a write | p50, ms | p99, ms |
| --- | --- | --- | --- |
| without | 0.75, 0.65, 0.78 | 101, 124, 83 | 248, 471, 202 |
| with the trace | 1.09, 1.15, 1.38 | 167, 137, 95 | 383, 283, 162 |

**The decision.** It was taken out. It would turn a common fault into an outage, in order to name a part of a rare one, and would save no row. Pack stores keep the rows. A restore says from when clients should send again.

**The tests** are `a-pack-vanishes-with-the-catalogs-last-moment` and `TestALostLastPackThatNothingNamesIsExpectedToGoUnnoticed`, which stay as they were.
