# The repeat of a landed CREATE TABLE AS SELECT got 400

**Found by** the independent test of engines.

**How it showed.** The table had been renamed before the commit was sent again.

**The cause.** No table had both that name and that UUID, which was taken to mean that the commit had not landed.

**The fix.** If the table has ever had the name, the answer is 504.

**The tests.** The case `landed-create-as-select-is-told-400`.
