# An alteration that had landed was told that it had failed

**How it showed.** An engine's change of columns landed, another followed, and the repeat of the first got 409, which says that nothing has changed.

**The cause.** Such a request has no name. We took it to have landed only if the table was just as it would leave it.

**The fix.** Each try first notes, under a digest of its request, the version that it found and a digest of its change (`iceberg/repeats.go`). A repeat that would be refused looks for that change in the history.
The note proves nothing by itself, so neither a crash nor a restore can make it lie.

It costs a change of columns one PUT, and its refusal up to five listings. Earlier releases ignore the notes. They last for as long as names do, which is 34 epochs.

**The test.** `test_the_repeat_of_an_alteration_is_not_refused_after_a_later_one`.

**The attack.** An engine that had kept an old schema was told that its alteration had succeeded, if the same one had landed and been undone. The column was not there.
Its request can be the very same as a repeat, so either answer could be false. Where a later alteration has changed the names or comments that the first gave, both now get 504, which says that the outcome is unknown.
The test is `test_a_stale_alteration_does_not_pass_for_the_repeat_of_one_that_was_undone`.
