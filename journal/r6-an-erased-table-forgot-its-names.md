# An erased table forgot its names

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a restore that named no loss, a reader of an erased table carried on in its successor, and a repeat landed there. If the table had been erased on a full store, every table also refused new producers.

**The cause.** The note of the erasure took the names from the catalog, which keeps only the last 4,096. And it did not use a full store's reserve, and so was empty.

**The fix.** The note also gets the names that checkpoints have kept, and says so if there may be others. It uses the reserve, and is tried again once the table's objects have gone. A sound note is never replaced.

**The tests** are `an-erased-table-forgets-its-older-names`, `a-table-erased-on-a-full-store-spoils-every-later-restore` and `TestAnErasedTablesNoteHasAllItsNamesOrSaysThatItMayNot`.

**The cost.** Four GETs and a listing for each erased table.

**What is left.** `08d015a` stored empty notes, and nothing in the store has those tables' names. A restore without a backup must then mark all names (`a-table-that-08d015a-erased-spoils-every-later-restore`).
