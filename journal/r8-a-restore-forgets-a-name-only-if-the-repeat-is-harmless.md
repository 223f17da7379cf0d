# A restore forgets a name only if the repeat is harmless

- **Found by** a reading of the manual and the journal against the promises, which listed three wrong answers as if they were features.
- **It showed** after a restore had given a write up. Its repeat brought back rows that a user had deleted, or doubled the rejects that had survived. In a keyed table without `newest_by`, it replaced a newer row.
- **Cause.** Two places, one for the tail and one for data files, forgot the name of each write that had lost all its rows. Neither asked what a repeat would do.
- **Fix.** Both now list their lost writes, and `lostWrite.mayLandAgain` gives one verdict. Any other write keeps its name, and its repeat gets 422.
  Rows that only a settlement has removed don't count as deleted in a table with `newest_by`, since they would lose again.
- **Tests.** `a-write-that-is-sent-again-replaces-a-newer-row`, `TestARepeatThatWouldBringDeletedRowsBackIsRefused` and `TestARepeatThatWouldDoubleRejectsIsRefused`.
  Two older unit tests expected a partly deleted write to be forgotten. One now expects the refusal, and the other deletes a row of another write.
- **Cost.** A lost write's keys are lost with it, so any later write that is kept refuses it, even one of other keys. So does a large delete that has been erased from its file, since no one knows its ids.
