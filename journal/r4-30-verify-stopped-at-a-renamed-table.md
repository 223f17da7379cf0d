# `verify` stopped at a table that was renamed or dropped

**How it showed.** Found by a tester. With no name, `verify` ended with "no such table" and left the later tables unchecked. If a new table had taken the name, it checked that one in the listed one's place.

**The cause.** It listed the tables, and later found each again by its name. It did so once more whenever a pack was missing.

**The fix.** It follows each listed table by its id. A renamed one is checked under its new name. A dropped one is named on standard error as not checked, gets no report, and does not fail the run.

**The tests.** The case `verify-stops-at-a-renamed-table`, and `TestAListedTableIsCheckedWhateverBecomesOfItsName`.

**The cost.** One more read of the catalog for a table that is renamed, dropped or damaged.
