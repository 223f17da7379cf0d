# A CSV header that named no column gave rows of nulls

**Who found it.** The independent test of files. A body with semicolons got 200 under `unknown=ignore`.

**The cause.** Each name was judged alone.

**The fix.** A header must name a column, unless the table has only its rescue column. `load` checks that too, so that diverting loses no first row.

**The tests.** `csv-whose-header-names-no-column-lands-as-nulls` and `TestCSVIsRescuedAsStrings`.

**What it costs, and what is left.** A body of only rescued fields needs one known column, which may be empty.
