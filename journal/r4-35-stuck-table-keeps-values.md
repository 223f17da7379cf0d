# A stuck table kept other tables' deleted values

**How it showed.** A table that has lost a pack gets no checkpoint, so its other packs stayed, with whatever else was in them. Another table's deleted values were still there after `--erase-within`.

**The fix.** Once a pack is one period of erasure old, garbage collection checks each write that a tail has in it, and copies that to an object of its own under `salvage/` (`maintain/salvage.go`).
A later mark that finds a write's copy in a listing reaches the copy instead of the pack, and the pack then goes as any other does. The copies go once no tail has their writes.
Version records never change, so a read that misses a pack turns to the copies. That is done in the one store through which nodes and commands read packs (`store/packs/salvage.go`), so reads, checkpoints, `verify` and `restore` needed no change.
The mending and the replacing of pack stores do not miss such a pack.

Nothing is given up. A write that can't be read gets no copy, so its pack is still reached, and putting it back brings its rows back.

**Two other fixes were weighed.** A checkpoint past the lost write would have taken rows that no user has asked to lose. Blanking the other tables' bytes in place would have overwritten the only copy of the stuck table's rows.

**The tests.** `a-stuck-table-keeps-anothers-deleted-values`, `holds-a-stuck-tables-rows-outlive-their-packs`, `TestAStuckTailGivesUpItsPackAndKeepsItsWrites` and `TestAPackWhoseWritesWereSalvagedIsNeitherMissedNorLost`.

**The cost.** There is a new folder in the store, which is listed every ten epochs, and a read of a pack that is gone makes a listing too. A table that has been stuck for over two days, by default, costs a GET and a PUT for each write in its tail,
and a listing of the copies in each epoch. Copies are made only in format 4. A build of that format from before this fix does not know them, and takes those writes for lost, so don't restore with one.

**Still open.** A pack in which a needed write fails its checksum stays (`TestADamagedPackIsExpectedToKeepOtherTablesValues`). The damage may be on the way or in one copy, so to delete the pack might be to delete the only good bytes.
Nor does this help a table whose version record is damaged, since nothing then says which bytes are its own.
