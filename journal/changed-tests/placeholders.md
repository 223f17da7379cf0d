# The simulator allows a placeholder for a delete that no one was told of

Appends behind a delete [no longer wait for its stamp](../r5-placeholders.md), so two checks of the simulator had to change.

- `checkStamp` demanded the stamp of the last anchor before an acknowledged version. For an append it now looks past a delete that has the cursor of a placeholder in a pack. For a delete's own answer it is as before.
- `checkOutlives` demanded that a replay makes every version up to the one that was told. It now takes the placeholder for such a delete, if that has no stamp yet. The placeholder must have the delete's time and first row,
  and each later version must be the same but for the deleted rows in its count.

Two planted bugs show that a missing placeholder, and an early answer to the delete, are still caught.

Checked by someone who did not write the change, by reading it: the checks are eased only for a delete that has no stamp and whose placeholder a pack has, and all later versions are still compared.
The simulator does not show that a read waits for such a delete's stamp. `holds-writes-behind-an-unstamped-delete` and `TestOnlyReadersAndItsOwnClientWaitForADeleteThatHasAPlace` do.
