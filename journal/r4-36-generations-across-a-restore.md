
**The attack.** An engineer who did not write the fix found no way to land a request twice, in other columns, or on other rows. But a second restore, from a better backup, could give a table its former generation back and keep the note.
A node that read the note then refused writes with the table's own generation. A restore now drops a note that is not of the generation which it finds (`TestARestoreThatGoesBackOnARenewalDropsItsNote`).
