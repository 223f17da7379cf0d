# After a restore, tables that were never renamed asked for a generation

**Found by** the independent test of the operator's tools, in a cluster with over 4,096 renames.

**The cause.** A mark for forgotten notes has a filter of their names as its value, and a backup saved only its key. It then stood for all names of its hash.

**The fix.** A backup has the filters among its settings, and the marks that a restore makes get one too.
The marks of `143dcc3b` have no filter. They are passed over for a name whose table got it before any name of its 256th was given up, which the catalog's revisions show. A backup keeps that finding.

**The tests** are `a-restore-after-many-renames-refuses-untouched-tables`, its twin for an upgrade, and `TestAMarkWithoutNamesSparesOnlyANameThatCannotHavePassedOn`.

**The cost, and what is left.** Up to 1.4 MB in a backup. A younger table whose name shares such a mark's hash still asks for a generation. The names that the mark stands for are gone, so refusing is the safe side.
