# A second restore prefers the main store's history to the pack stores'

**How it showed.** A tester found it. A main store from before a move was restored without the pack stores, and took one write. A second restore with them and `--accept-loss` kept that write, and set aside the pack stores' twenty,
which it said could have been acknowledged only without the version log. A third, on a clean copy of the old main store, did the same.

**The cause.** It came with [the use of the main store's packs](r4-30-restore-overlooked-the-main-stores-packs.md). Those have a second history here, which outranks the first, and the restore copies them to the pack stores.
Before, the twenty came back, and the one write was left out without a word.

**The fix.** A restore refuses a main store that has such packs and the note of an earlier restore. It costs a copy by hand where that restore came before the move, and the error says so.

**The test** is the long case `a-second-restore-prefers-the-main-stores-history`.
