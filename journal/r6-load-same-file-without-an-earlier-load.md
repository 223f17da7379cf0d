# `--same-file` was ignored if no earlier load was found

**Who found it.** The independent test of files. A renamed file landed again.

**The cause.** An unknown file began a new series whatever the flag said.

**The fix.** It is refused, unless the table has had no write. A file that was moved and has grown is found by the note of its name and first row.

**The tests.** `load-same-file-doubles-a-moved-or-renamed-file` and `testLoadOfAFileThatWasMoved`.

**What it costs, and what is left.** A job must leave the flag out for a file's first load.
