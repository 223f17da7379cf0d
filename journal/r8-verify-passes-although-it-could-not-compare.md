# `verify` exited with 0 although it could not compare

**Found by** reading the command. If the comparison of the catalog with the store failed, it printed a line and exited with 0, so a script took an old catalog for a sound one.

**The fix.** It still checks the tables, and then fails with that error. **The test** is `verify-passes-although-it-could-not-compare`.
