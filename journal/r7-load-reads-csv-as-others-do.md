# `load` reads CSV as others do, and leaves out no row that has a name

**The problem.** Five listed faults of `load` were files that it read otherwise than their authors had meant.

## What the format means

| option for a first row of words, `1.200` between commas, and a quoted line break | why, or why not |
| --- | --- |
| Ask for a flag each time. | It was built once for the first two. Nearly every file of text has a header of words, and prices often have three decimals, so ordinary files would stop. |
| Guess better. | The check for ditto marks had been mended twice, and still missed an empty line, a short row and a later inch mark. A real address of two lines looks like two rows. |
| **Take the format's meaning.** | Chosen. |

We gave DuckDB and Python's `csv` each of those files. Both found just the columns and values that `load` does, in all seven. `holds-load-reads-csv-as-duckdb-and-python-do` keeps comparing them, and the reference says what each file means.

The check for ditto marks stays, since it only refuses. But `--keep-totals` turned it off too, so an answer about totals let rows be joined unseen. It now has its own flag, `--multiline`.

## Totals

`--skip-totals` left out `Total Logistics,12` if 12 was the sum of the rows above it. A subtotal has the very same bytes.

We first meant to skip such a row only if it also had an empty field. But a customer can lack a value too, so that would only have made the loss rarer.
So `--skip-totals` now leaves out only rows that are called just `Total` or the like, or have no text. At any other row that looks like a total, `load` stops.
That alone would leave no way to load a report with subtotals, so `--total-label` lets the user name them. A row that is named so is left out whatever its numbers are.

## A pipe whose feeder dies at a line end

This can't be fixed. A feeder that writes ten lines and exits, and one that writes the same ten and is killed, give `load` the same bytes and the same end of file. The first must succeed, so the second does.
Only the shell has the feeder's status, as with `set -o pipefail`. The same command with the whole input then loads the rest (`load-cannot-finish-a-pipe-whose-feeder-died-at-a-line-end`).
