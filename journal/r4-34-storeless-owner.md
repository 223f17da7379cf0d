# An owner without the store stopped a busy table for 50 s

**How it showed.** One node of three was cut from the store while a table that it owned took 10,000 writes a second. The tail was
full after 24 s, and the healthy nodes answered only 429 for 50 s.

**The cause.** Owners were picked among all members, whether or not they could work. The standby, which waits for two epochs, is far too late for a busy table.

**The fix.** `write.Service.Standing` leaves the members that refuse writes out of the view by which jobs and the peer cache are placed.
An owner can also fail in ways that no probe shows, so `maintain/relieve.go` goes by results: a tail that is half full, and has had no
checkpoint for 3 s, gets one from the holder. A full one gets one from each member in turn. These tries ignore the back-off after failures.

It costs no format. A table's peer cache is cold for one checkpoint whenever its owner starts or stops refusing writes. If an owner needs over 3 s
for a checkpoint of a half-full tail, the holder does the same work beside it. Until all nodes are upgraded, older ones still send their copies to the old owner.

**The tests.** `TestMembersThatRefuseWritesGetNoJobs`, `TestALongTailWithoutCheckpointsIsRelievedByOneNodeAfterAnother`, and the case `storeless-owner-stops-busy-table`.

**Attacked** by someone who did not write it, by reading only, since the simulator has no owners. Nothing was found. Any number of nodes may make a checkpoint, so a disagreement about the owner costs only work.
