# `load`'s notes missed three changed or mistaken files, and a damaged one stopped loads for good

| how it showed | the cause | the fix, and its test |
| --- | --- | --- |
| A corrected file landed twice after another machine had loaded its own from the same path. | A path had one note. | It also has one for each host. The case `load-doubles-a-file-after-another-machine-used-its-path`. |
| A file that was exported again with a new column landed twice. | Every row's hash had changed. | A note counts the table's columns, and rows are compared in those. The case `load-doubles-a-file-that-gained-a-column`. |
| After a lost answer, a load took a look-alike's write for its own, and exited 0. | A duplicate that might be its own retry passed for a write that a restore had lost. | Only a write that is no duplicate does. `TestARetryDoesNotTakeALookAlikesWriteForItsOwn`. |
| After the store had damaged a note, that file's name could never be loaded again, whatever the flags. | A node answered 503. | It says that the note is damaged. `load` stops, and `--as` or `--same-file` replaces the note. The case `a-damaged-note-stops-loads-for-good`. |
| After that fix, a long look-alike of a file whose note was damaged counted as loaded. | A damaged note passed for that of a load that had stopped elsewhere. | Nothing takes such a load over, so even the same file needs `--same-file`. `TestALongFileDoesNotTakeOverALoadWhoseNoteIsDamaged`. |

**The cost.** One more note for each file, which is a GET and two PUTs beside the others. A file whose path two machines have used may be read once more.

**What stays open.** Both cases are expected to fail.
- `load-doubles-a-file-whose-every-row-was-corrected`. A file in which a value of every row has changed is also what the next day's stock count looks like. Only refusing every file that is overwritten would catch it,
  and that would stop each job that exports to one path, which docs/cli.md has always allowed. Comparing some of the columns does not help: yesterday's counts under a new date are also a file whose dates were corrected.
  A file that has lost a column [is now refused](r4-32-load-doubled-narrowed-and-requoted-files.md).
- `load-has-no-notes-of-the-last-releases-loads`. Of a load, 08d015a kept only a hash of the file's name and its first row's bytes, and it made tables as any user does. A hash can only confirm a guess, so the usual quotes are now tried, but not every spelling of a number or a time.
  A table that it inferred is the same as one that a user made and then loaded, where `007` must go on landing as 7.
