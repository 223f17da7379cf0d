# `load` was right only on the machine that had its notes

**How it showed.** From another machine, a respelt file landed twice, a look-alike added nothing, and `02134` became 2134. On any machine, a file with every time respelt landed twice.

**The cause.** [The notes](r4-32-load-mistook-one-file-for-another.md) were local files, and compared rows by their words.

**The fix.** The cluster keeps them.
- Which types were inferred is a property in the table's first root, so no crash can lose it.
- [A node](../internal/server/httpapi/notes.go) keeps the other notes in the store. Names and sequences could not carry them: a write has one name, the dedup index can't be searched by a part of it, and writes without rows would add versions.
- [Rows are compared by value](../internal/cli/load/sample.go), in any order of columns. A file that is overwritten is searched to its end for the first and last rows of the one before.
- A load that can't read or write a note stops. Of look-alikes that are loaded at once, one succeeds.

**The cost.** For each file, five GETs and about six PUTs or DELETEs (at cloud latency a file of one row takes 0.38 s, where its write takes 0.05 s), and three small objects until the table is erased. `load` now needs the main store even beside pack stores.
An overwritten file is read twice. A fresh copy of a loaded file, on any machine, needs `--same-file` or `--as`, since only its owner knows which it is. A column that was inferred stays so when it is widened.

**What can't be known.** A file in which every row has another *value* is what the next day's export looks like, and is loaded as new, as docs/cli.md says. What an earlier release loaded or inferred has no notes, and neither has a load that meets one of its nodes, which says so.

**The tests.** `testLoadOfAFileThatWasSavedAnew`, `testLoadOfACopy`, `TestARowsHashGoesByItsValues`, `TestLoadsNotesFollowTheirTableUntilItIsErased`, and the cases `load-doubles-a-file-whose-rows-were-all-respelt` and `load-without-its-notes-*`.
