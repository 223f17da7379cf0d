# `load` said "loaded nothing" after its own retry

**How it showed.** One answer was lost. The load added its rows, said that it had not, and suggested `--as`, which would have doubled them.

**The cause.** Every duplicate was put down to an earlier run.

**The fix.** A duplicate is this run's if one of its own attempts may have landed (`Receipt.Retried`), and the version is newer than any that it had seen. For that, `OPTIONS …/rows` also gives the table's version. It costs nothing else.

**The tests.** `TestADuplicateOfItsOwnAttemptCountsAsLoaded`, and the case `load-says-nothing-loaded-after-own-retry`.

**The attack.** The test fails without the fix. Reading the change found nothing more.
