# A write that had lost by `newest_by` refused a statement

**Found by** a review of the journal.

**How it showed.** A depot sent an outdated row of a key while an engine updated or deleted that key's row. The write changed nothing, yet the statement got 409.

**The cause.** Any row of a watched key counted as a write to it.

**The fix.** The watch keeps the `newest_by` of the rows that the statement removes. While they are all there, it passes over new rows with a lower one.
An older removal still counts, since it is remembered, and the statement's own row might lose to it.

**What it costs.** Up to 16 MB for one statement. For its keys beyond that, and those that it only adds, any write still counts.

**The tests.** `test_a_write_that_lost_to_a_statements_row_does_not_refuse_it`, and `test_an_older_removal_refuses_an_update_whose_row_would_lose_to_it`.
