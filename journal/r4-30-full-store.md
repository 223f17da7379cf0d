# A full store could not be emptied, and kept nodes from starting

**How it showed.** A dropped table was never erased from a full bundled store, and restarted nodes never served reads again.

**The cause.** Both first put an empty object, which the store refused.

**The fix and its cost.** Empty objects may use the reserve, down to 16 MiB. A node also starts when any store says that it is too full for its marker. It costs nothing.
Deleting rows freed nothing either, since a delete writes a marker and erasure writes files. The bundled store now takes those down to 96 MiB, so that less of its reserve is sure to be free.
A file that needs more room than that is not rewritten, and on another server erasing a table still needs room for one empty object.

**The tests.** `TestAFullDiskTakesEmptyObjects`, `TestANodeStartsOnAFullStore`, and the cases `full-store-cannot-be-emptied`, `deletes-free-nothing-on-a-full-store` and `full-store-keeps-nodes-from-starting`.
