# A dropped table was erased before its time

**Who found it.** The independent test of the core. With `--erase-within` at 120 epochs, a table could not be brought back after 70% of that time, though three quarters are promised.

**The cause.** Erasure left itself 60 epochs, and reckoned with epochs that last as long as they can. That shortened the time for any setting below about 17 hours.

**The fix.** The clock, which is erasure's second witness, must also show three quarters of `--erase-within`. Where it has nothing to say, the epochs decide as before.

**The tests** are `dropped-table-is-erased-before-three-quarters` and `a-restore-keeps-a-dropped-table-past-its-deadline`.

**What it costs.** At the shortest setting, erasure has 30 epochs left. That allows for one shift of a node that has lost the store, and no longer for two.
