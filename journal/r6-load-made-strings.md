# `load` made strings of times, and of columns with one marker

**Who found it.** The independent test of files. `2027-01-05 8:15`, a dash, or the wrong flag of a pair gave a string column.

**The cause.** Whatever began like an ISO date was left alone. The markers were few and not trimmed, and a flag ended all doubt.

**The fix.** Such times are respelt. More markers stop the load, and so do values that only the other flag fits.

**The tests.** `load-makes-strings-of-times-as-exports-spell-them`, `load-makes-strings-of-a-column-for-one-marker-or-a-wrong-flag` and `TestTextAsPeopleSaveIt`.

**What it costs, and what is left.** Times with the name of another zone than UTC stay strings.
