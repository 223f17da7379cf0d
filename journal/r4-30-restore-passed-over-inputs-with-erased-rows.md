# A restore gave up rows that were in a lost file's inputs, if any row had been erased

**How it showed.** Erasure had just written a table's files anew, and the store lost the new ones. `restore --accept-loss` gave up all their rows, although the files that they were made from were sound.
The same happened after any compaction of a file from which a row had ever been erased.

**The cause.** Inputs may still have the erased rows, which must not come back, so none was used for a file that lacked any.

**The fix.** The rows to leave out are those that an earlier manifest lists as removed, and the table's manifest no longer does. The lost file's number of rows then shows whether those are all.
If so, the inputs are written anew without them (`backup/copies.go`). It costs a restore some reads for each lost file.

**What is left.** If the numbers differ, as when the manifest from just before the erasure is lost too, nothing says which rows were erased. The restore then names the loss as before, and sets the inputs aside.

**The tests.** `TestALostFileIsMadeUpForByInputsThatHaveErasedRows`, `TestALostFileIsMadeUpForByAnInputWithHoles` and `TestNoErasedRowComesBackFromALostFilesInputs`.
