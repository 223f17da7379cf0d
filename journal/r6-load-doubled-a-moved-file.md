# A corrected file landed again once it was moved

**Who found it.** The independent test of files. No byte had changed since its last load.

**The cause.** A series that `--new` or `--same-file` had derived could be found only by the file's path.

**The fix.** A note is also filed under the file's look and digest. A file counts as moved even if another has taken its old path.

**The tests.** `load-doubles-a-corrected-file-once-it-is-moved` and `testLoadOfAFileThatWasMoved`.

**What it costs, and what is left.** One more note for each file: one read and three writes, beside those of the other notes.
