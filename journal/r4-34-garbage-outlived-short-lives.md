# Garbage stayed while no node lived for half an hour

**How it showed.** While the nodes kept restarting, no replaced file was deleted, so erasure did not finish (P46).

**The cause.** Garbage collection acts on a mark after 42 epochs, and kept its marks only in memory.

**The fix.** Once a node has left the cluster, marks of tables are also saved in the catalog, and a node loads them when it first has the cluster's jobs ([saved.go](../internal/maintain/saved.go)).
It then also takes and saves a mark of the packs that are five epochs old, without waiting for checkpoints. In its first epoch it does all that as soon as it has those jobs.

**Why nothing is deleted early.** A saved mark is the same mark, and ripens in the same epoch of the catalog. No clock is read. Only a restore can make a mark untrue:
it removes every key, backups leave marks out, and the catalog refuses all nodes from before it. A mark that fails its checksum is ignored.

**The cost.** Keys under `gc-mark/`, which older builds ignore: one write every ten epochs, of about 110 bytes for each table, and about seven are kept.
A node reads them and the unarchived tails once in its life. A saved mark has at most 2,048 tables, drawn at random, so with more, and short lives, a table's garbage waits for several marks.
A node must still live long enough to list the objects. Marks from before the first node left are not saved, so the first restart costs one grace period, as before.

**The tests.** `TestGarbageGoesAfterItsGracePeriodHoweverShortTheNodesLives` and `TestMarksGoWithAgeAndWithARestore`.
On real processes with epochs of 250 ms, three nodes were killed every 4 or 5 s. A deleted row's file and pack went after 41 s, and `verify` found nothing.
