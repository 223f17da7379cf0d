# Packs took the room that their own checkpoints needed

**Who found it.** The independent test of waits. A backlog of 570 MB for 200 tables filled a bundled store with 800 MiB of room, and writes got 503 until its disk grew.

**The cause.** A pack goes only once all of its tables are checkpointed, so its rows are stored twice for a while. The store kept a fixed 160 MiB for checkpoints, however much was in packs.

**The fix.** The store counts the bytes in packs. It refuses ordinary puts once less than 1.25 times that would be left for maintenance (`disk/owed.go`). The room that it reports to the nodes, and the point at which it reclaims its log at any cost, go by the same reserve.

**The tests** are `packs-that-fill-the-store-can-never-be-checkpointed` and `TestPutsLeaveRoomToCheckpointThePacks`.

**What it costs.** A burst is refused sooner: packs may take about 44% of the free space. Packs that are checkpointed already count too, since the store can't tell them from the others. Nothing changes below 128 MiB of packs.

**What is left.** The quarter of slack is an estimate, and no bound on what a checkpoint writes. Compactions share that room, and give it back only after their inputs' grace.
