# The repeat of a creation heard that it was done, before the store had a stamp

**How it showed.** The store took no [stamps](r4-30-acknowledged-without-a-stamp.md), so an engine's new table or namespace got no answer. Its repeat got 409, which is a success to `IF NOT EXISTS`.
The catalog then came back from a snapshot, unnoticed, and without either.

**The cause.** [The fix for removals](r4-30-repeat-heard-of-an-unstamped-removal.md) covered only what is found missing. It also missed the 404 of a change whose table is replaced while it is under way.

**The fix and its cost.** These answers wait for a stamp too (`Alterer.AlreadyDone`). Each costs one more read of the catalog and at most one pack, and while the store is down it can be 504 instead.

**The tests.** The case `repeated-creation-hears-of-an-unstamped-creation`, and `TestWithoutAStampNoRemovalHearsThatItsObjectIsGone`.
