# A delete was acknowledged, and left an updated row or a matching row of an earlier version

**How it showed.** An engine updated a row while a delete asked for it. The delete got 200, from HTTP and from engines alike, and the row stayed with its new value,
so erasure never took it. In the same way, a matching row that was appended during a delete's search stayed, although its version was lower and a reader had seen it.
No serial order gives either result. The cases are `delete-misses-updated-row`, `http-delete-misses-updated-row` and `delete-leaves-a-matching-row-of-an-earlier-version`.

**The cause.** A delete committed the ids that it had found at one version, whatever had landed since. The holder left out those that had gone, whether a delete or an update had taken them.

**The fix.** A delete by conditions says how far it has searched, and the holder lands it only if the table has no later row. Otherwise its node searches the new rows and sends it again.
On a busy table that would go on for ever, so the holder first puts a hold on the table (`commit/holds.go`), and lands no new row until the delete is back. Safety does not depend on the hold.
The holder cannot do the last search itself: it is a pure machine without rows, and the conditions are never to leave their node.

An engine's delete names rows and not conditions. If an update has taken one of them, the node cannot know whether the statement means the new row, so it answers 409 and changes nothing.
Rows that were deleted or have expired are still left out. If rows are erased so soon that a view outlives them, a large update among the erased versions counts as a conflict.

An expiry needs no change. It leaves out a row that was updated, which is right if the new row is young, and otherwise the next look takes that. An update of an expired row gets the 409, as before.

The costs:

- Each delete reads the catalog once more. On a busy table, writes wait for one read and one commit for each delete, or for each batch of deletes that wait together.
  If the delete's node dies or is slow, they wait 1 s, and up to 8 s on its later tries. A delete with over 8 KiB of ids uploads them again during the hold.
- Under classic turns the node keeps the turn during a hold, so other nodes' writes to the group wait too.
- An engine's DELETE can now get a 409. That is a second exception to promise 5.
- A delete that has been under way for 48 epochs is refused if matching rows have arrived since its search, as one whose search begins that late already was.
- A forwarded entry has three more fields. A holder of the release before ignores them, and lands the delete as it used to. Nothing stored has changed.

**The tests.** `commit/holds_test.go`, `TestADeleteTakesTheRowsThatLandAfterItsSearch`, `TestAnEnginesDeleteConflictsOnlyWithAnUpdateOfItsRows`, `TestDeletesLandOnABusyTableAndLeaveNoEarlierRow`,
`test_a_delete_of_a_row_that_was_updated_meanwhile_is_refused`, `test_a_delete_leaves_no_row_that_is_updated_between_its_loads`, and five planted bugs. The checker behind `TestDeletesUnderFaults` now demands every matching row of every earlier version.

**The attack.** HTTP and DuckDB deleted 100 rows one by one, while two engines updated those very rows, a depot appended matching ones and nodes were paused, in both modes of turns. No acknowledged delete left its row.
The engines' race in test_overwrites.py held with three more seeds in each mode.
