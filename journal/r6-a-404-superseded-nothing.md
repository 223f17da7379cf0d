# A drop landed after the undrop that was meant to settle it

**Who found it.** The independent test that checks a record against every promise.

**How it showed.** A drop ended in `ChangeUnknown`. Its sender asked for an undrop, was told that nothing was dropped, and saw the table. Then the drop arrived and landed.
So did a creation or an undrop after a drop's 404, and a rename after the rename back.

**The cause.** A request that found no table was answered before it had [superseded](r6-late-alterations.md) the earlier ones. Creations and new names compared no such key.
And the clients often sent no change at all, since their own lookup had failed.

**The fix.** `Alterer.Finding` supersedes two subjects and looks again before a 404: the table of that name, and the free name. Creations, renames and undrops compare the second.
It is a subject of its own so that two clients which create the same table do not overtake each other.
A client whose lookup fails renames the table to its own name, and looks again. A drop with an impossible generation would do as well, but a proxy that strips the header would make that a real one.

**The test** is `a-change-settled-by-a-404-still-lands`.

**What it costs.** Such a 404 takes two writes to the catalog, and a client three more round trips. A rename takes one more read.

**A new bug of the fix.** The independent test of it found that a job which polls for a table by renaming it kept a far client from ever creating that table.
An overtaken creation or new name now claims its turn, and a 404 gives way as other requests that change nothing do. The test is `a-polling-404-starves-a-creation`.

**What is left.** A 404 does not wait for intents, which are kept by a table's id. So a change that has passed its check, and waits for its turn, can still land. `a-waiting-rename-lands-after-the-rename-back` shows that in most runs.
