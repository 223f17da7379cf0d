# A restore that was cut short dropped the retention rules

**Found by** the independent test of the operator's tools.

**How it showed.** A restore was killed after it had filled the catalog, and before it had printed anything. The next run named no rule.

**The cause.** The first run had turned the rules off.

**The fix.** A restore also prints a rule that an earlier one has turned off, if the table has had no other version since. `--keep-retention` does not turn it on, since the first run may have known that it had been lifted.

**The tests.** The case `a-restore-cut-short-drops-the-retention-rules`.
