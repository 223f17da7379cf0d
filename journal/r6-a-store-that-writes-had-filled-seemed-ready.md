# Nodes seemed ready on a store that writes had filled

**Who found it.** A test of full disks. Every write got 503, and `turntable_ready` stayed 1.

**The cause.** The gauge asked for room for one byte, and writes stop before the last byte is gone.

**The fix.** It asks for the room that the node's last write would take, with what that adds to the reserve.

**Tested by** `a-full-disk-that-writes-have-filled-leaves-nodes-ready`.

**What it costs.** The gauge can fall a write or two before the first refusal.
