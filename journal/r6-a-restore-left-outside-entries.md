# A restore left old names in an outside catalog

**Found by** the independent test of the operator's tools.

**The cause.** Only the catalog knew under which name a table was registered. A rename or a drop just before its loss was never followed.

**The fix.** A restore records that it does not know. The next round then takes the table out under each name that it has had.

**The test** is `a-restore-leaves-a-stale-entry-in-the-outside-catalog`.

**The cost.** A few requests to the outside catalog for each former name, once after a restore.
