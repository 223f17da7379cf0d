# The repeat of a removal heard that it was done, before the store had a stamp

**How it showed.** The store took no [stamps](r4-30-acknowledged-without-a-stamp.md), so the drop of a table or a namespace, or a revocation, got no answer. Its repeat got 404.
The catalog then came back from a snapshot, unnoticed, and with it what had been called gone.

**The cause.** Only successes waited for a stamp, but a sender takes that 404 for one.

**The fix and its cost.** A change that finds its table, column, namespace or token missing waits for a stamp too (`Alterer.AlreadyDone`). While the store is down it can get 504 in place of 404, even if the thing never existed.

**The tests.** The case `repeated-drop-hears-of-an-unstamped-drop`, and for a column `TestWithoutAStampNoRemovalHearsThatItsObjectIsGone`. [Creations had the same bug.](r4-30-repeat-heard-of-an-unstamped-creation.md)
