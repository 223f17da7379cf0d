# `--new` doubled a stopped file that was saved again

**Who found it.** The independent test of files. A file of 200,000 rows left 315,968.

**The cause.** `--new` was obeyed before `load` asked whether the last load had finished. A job gives that flag every time, so it says nothing about this file.

**The fix.** `--new` is refused if the path's last load has landed rows and stopped, or if a stopped load of that name had mostly the same rows. Samples alone would miss a file whose every row was respelt.

**The tests.** `load-with-new-doubles-a-stopped-file-that-was-saved-again` and `testLoadOfAFileThatWasMoved`.

**What it costs, and what is left.** A job that abandons a stopped load needs `--as` once.
