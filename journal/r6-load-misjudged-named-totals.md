# Load took named totals for rows, and a row for a total

**Who found it.** The independent test of the fixes to load and tokens. A second region's total landed, as did one of rounded whole numbers. A last row was dropped for a number that equalled the count of rows.

**The cause.** A named total had to match all rows or the last group exactly. A count needed no label.

**The fix.** A named row with a gap may match the rows since any of the last 1,000 totals, with rounding. One with a break that matches nothing stops the load. A count needs a label. Going back to name and break alone would drop the customer "Total Logistics".

**The tests.** `load-takes-named-totals-for-rows-again`.

**What it costs, and what is left.** With `--skip-totals`, a named row that matches no sum lands if no total has come before it.
