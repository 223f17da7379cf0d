# `--same-file` miscounted the rows of the last release

**Who found it.** The independent test of the fixes to load and tokens. New rows were left out, or old ones landed twice.

**The cause.** The note counted rows by the rules of 143dcc3b, and the rows were passed over by newer ones.

**The fix.** For a note without landmarks, `load` counts the rows in the bytes that were loaded, and stops if the counts differ.

**The tests.** `load-same-file-miscounts-the-rows-of-the-last-release`.

**What it costs, and what is left.** Those bytes are read once more. After a stop, the new rows need a file of their own.
