# Open: two statements that change one row conflict

**How it shows.** Two engines update one row at the same time, or one updates it and the other deletes it. The later commit gets 409 and changes nothing. That breaks promise 5.

**Why no fix exists.** A commit holds the ids of the rows to remove and the values of the rows to add. It does not hold the statement.
With `n = 1`, the statements `SET n = n + 1` and `SET n = 2` send the same bytes. If another commit has meanwhile set `n = 5`, the first must give 6 and the second 2.
Whatever a node lands is therefore wrong for one of them, and keeping both rows doubles the row. The same goes for `DELETE WHERE n = 1` and `DELETE WHERE id = 7`.

Making the second engine wait does not help either. Iceberg's protocol has no lock, a load does not say whether a statement will follow or which rows it will change,
and a paused engine would then hold up the others, against promise 4. So the node refuses, and only for a row that both statements changed.

**The tests.** `test_two_updates_of_one_row_conflict_and_two_deletes_do_not`, `test_a_delete_of_a_row_that_was_updated_meanwhile_is_refused`
and `TestOfRacingUpdatesOneLandsAndItsRepeatsAreToldSo`. They demand the 409, since the alternative is a lost update.
