# `load` leaves out only bare totals, and three faults are the format's meaning

[The entry](../r7-load-reads-csv-as-others-do.md) has the reasons.

**These had `--skip-totals` leave out a total with a name of its own,** which now stops the load. They name it with `--total-label`, and demand the same rows.

- The cases `load-takes-named-totals-for-rows-again`, `load-keeps-a-wrong-total-that-it-was-told-to-skip` (its control) and `load-skips-a-customer-and-keeps-a-total-with-a-longer-name`. The first also demands the stop without a label, and at a second region's total that no label names.
- Five rows of `TestTextAsPeopleSaveIt`, which has gained rows that demand the stop. Its row for ditto marks gives `--multiline`, and demands a stop with `--keep-totals`.

**These were expected to fail, and are gone:** `load-takes-a-first-row-of-words-for-the-header`, `load-takes-thousands-for-a-fraction-between-commas` and `load-joins-rows-at-ditto-marks-around-an-empty-line`.
`holds-load-reads-csv-as-duckdb-and-python-do` has their files and their controls. It demands what DuckDB and Python's `csv` read, where they demanded another reading or a stop. That is a change of the promise, and not a fix.

A second reading found the labelled tests as strict. The three deleted cases have no replacement as strict, as is said above.
