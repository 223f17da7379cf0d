# A customer was skipped as a total, and the total landed

**Who found it.** The second independent test of the clients and connectors. `Total Logistics,2` stood below `Acme,2`.

**The cause.** The name and the equal number passed for a subtotal. The real total was then no sum of the rest.

**The fix.** Once a row has been skipped, `load` stops at a row labelled `Total` that is no sum. Without that last row, the customer is still skipped and counted in the report. It looks just like the subtotal of a group of one, such as `Total Leeds,2`.

**The test** is `load-skips-a-customer-called-total-and-keeps-the-total`.

**What it costs.** With `--skip-totals`, rows after the first total are matched against the labels.
