# Every engine's commit got 409 after a restore

**How it showed.** A PyIceberg job kept its table while the catalog was moved by a backup and a restore, which lost nothing. Its next append got 409, and so did deletes and updates.

**The cause.** A restore may give the ids of lost rows to new ones, so every view from before any restore was taken to have lapsed.

**The fix.** A commit is refused only if the ids that it uses may now mean something else (`iceberg/restored.go`). One that removes rows needs a table of which no later restore has given up an object, and whose history
still has the view's very version, which the incarnation in its ticket shows. A plain append needs only that version, or else the view's columns under the same ids, names and types.

A repeat of a commit that the restore has kept finds its name, as before. If a try had been sent before a restore that lost something, and its name is not found, the repeat gets 504, since its rows may have been kept without it.

At first any loss that a restore named ended a view, even a delete that had never landed. But versions that were lost after the view's change none of its ids.

The attack found a hole in that. If a second restore brings back a version that the first had lost, a view from between the two has its number but other rows, and a delete would have taken those.
So the version must also have the view's time (`TestAViewLapsesIfASecondRestoreBringsBackAnotherVersionOfItsNumber`).
A second attack, by reading, found only that the times are not compared once the view's metadata file is gone. No wrong result was shown from that.

It costs a read of one record of the history for a commit that spans a restore, and no format. What is left is the 409 for a removal whose view's version or whose table's object was lost, or whose view's version has expired from the history,
and for an append whose column was lost. Those change nothing.

**HTTP's twin** has [its own entry](r4-30-generations-across-a-restore.md).

**The tests.** `TestAViewLapsesWithARestoreOnlyIfItsIDsMayMeanSomethingElse`, `TestATryFromBeforeALossIsNotSentAgain`, and the cases `append-across-a-restore-gets-a-conflict`, `engine-delete-across-a-move-gets-a-conflict` and `commits-across-a-restore-land-once`.
