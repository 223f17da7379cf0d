# A frame whose columns were all to be rescued was refused

**Who found it.** The Python client's tests. The error spoke of a header and commas.

**The cause.** The new check that a header of CSV names some column was in code that Arrow shares.

**The fix.** Only CSV has it. Arrow's names can't be a row that was mistaken for them.

**The test** is `test_rescued_documents_gain_nothing_from_each_other`.

**What it costs.** Nothing.
