# The first region took writes after a promotion

**Known** since the mirror was made: nodes that lived on, or came back, acknowledged writes that the promoted cluster never got. Only the mirror's log told of it.

**The options.** Nodes could read the copy's head, but would need its address and keys. A new key in the catalog would stop only this release's nodes. A recorded marker that no store has stops those of every release, and a restore already removes it.

**The fix.** A mirror that finds its copy promoted records such a marker, and waits for the catalog if that is down. The marker's last table id is 2^32-1, by which this release says "promoted". The promotion signs the news, and a rehearsal does not, so whoever can write to the copy can't stop a node.
A setting remembers the copy's id, so that a mirror which systemd starts again does not stop a region that the operator has restored on purpose. To go by the epoch of the last restore instead would spare a region that was restored in ignorance.

**The test** is `the-first-region-takes-writes-after-a-promotion`, with one node of 57518ada.

**The cost.** The first region refuses reads too, until `restore --overwrite`. While no mirror reaches both regions, nothing stops it.
