# Resending rejects made up digits

**Who found it.** The independent test of the fixes to load and tokens. `3.50123E+17` landed with zeros in a column that was added later.

**The cause.** The check before a resend lacked that rule of `load`.

**The fix.** It has the rule, and holds the version back.

**The tests.** `resend-invents-the-digits-that-excel-cut-off`.

**What it costs, and what is left.** The version's other rejects wait too.
