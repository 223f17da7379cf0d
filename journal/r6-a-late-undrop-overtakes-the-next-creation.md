# A late copy of an undrop gets the next creation refused

**Found by** the independent test of [the same fix for drops and renames](r6-a-late-drop-overtook-the-next-creation.md). A table was dropped and brought back under another name. The creation of the old name then ended with `overtaken`. Nothing is lost.

**The cause.** An undrop gives up no name, so its swap does not supersede earlier requests about the old one. Its late copy finds no table, and supersedes the creation.

**It is open.** No fix was tried.

**The test** is `a-late-copy-of-an-undrop-refuses-the-next-creation`, which is expected to fail.
