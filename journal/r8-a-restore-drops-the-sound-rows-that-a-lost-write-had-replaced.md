# A restore dropped the sound rows that a lost write had replaced

- **Found by** the test of the operator's tools.
- **It showed** in a keyed table that had been settled, and then lost one pack. The restore named only that write, but three of five keys had no row at all.
- **Cause.** The settlement had removed the rows that the lost write had beaten. The repair applied it like a user's delete, and then gave the winners up too.
- **Fix.** A repair undoes every settlement after the first lost write, in the tail and in the archive, and the table is then settled anew. Users' deletes stay, and so do their tombstones.
  In the archive it takes the ids off the lists, and corrects the history's counts. Giving that history up, as for a lost list, would have been less code. But consumers would have lost it, and no lost write could have been sent again.
  If a settlement's rows are erased already, the restore names that as a loss.
- **Tests.** `a-restore-drops-the-sound-rows-that-a-lost-write-had-replaced` and `a-restore-drops-the-sound-rows-that-a-lost-file-had-replaced`.
- **Cost.** The history from the first such settlement on is written again, and the table's live copies are made again. A lost write whose rows had all been replaced is no longer a duplicate: it lands again, or is refused.
