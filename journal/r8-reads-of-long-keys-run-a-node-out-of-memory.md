# Reads of long keys ran a node out of memory

**Found by** the test of limits. 24 reads of ten rows took a node of 1 GiB to 2,825 MiB, with 45,000 unsettled keys of 2,000 bytes. Settlements did the same.

**Cause.** A read reserved 160 bytes for each key, whatever its length, and then let itself hold 128 MiB.

**Fix.** It holds only what it has reserved. It takes more as its keys need it, if that is free at once. Otherwise it gives all back, waits for a whole share, and begins again, so two reads never wait for each other. Settlements use the same code.

**Test.** `reads-of-long-keys-run-a-node-out-of-memory`, which now peaks at 692 MiB.

**Cost.** None while memory is free. When it is short, a read may go through its unsettled keys twice.
