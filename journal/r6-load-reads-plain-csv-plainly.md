# `load` takes a first row of words for the header, and `1.200` for a fraction (open)

**Found by** a reading of the manual. `load-takes-a-first-row-of-words-for-the-header` and `load-takes-thousands-for-a-fraction-between-commas` are expected to fail.

Each such file has the bytes of an ordinary CSV file that means something else. So `load` can only ask about both, or about neither. Asking was built, and not kept:

| what was built | what it did |
| --- | --- |
| Ask for `--header` whenever no column has numbers or dates | 26 checks of the package's tests failed. A plain file of names and towns no longer loaded without a flag. |
| Ask whenever all of a file's fractions could be thousands | It refused the weights `1.125` and `2.500` in `TestTextAsPeopleSaveIt`. |

Both would stop jobs that load standard CSV today. `--no-header` and `--decimal-comma` give the other readings.
