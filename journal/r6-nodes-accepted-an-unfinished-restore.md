# Nodes accepted the catalog of an unfinished restore

**Who found it.** The second independent test of the operator's tools. After a restore was killed before its marker, nodes took writes with the old catalog and were then started with the new one. A read gave 1 of 12 acknowledged rows.

**The cause.** The new catalog was usable before the marker that ends the old one. Nodes pass over all markers and stamps from before a restore's epoch, so both catalogs passed.

**The fix.** Recording the marker in the catalog is now the step that finishes a restore, and follows the check for nodes that have woken. `rollback.Unfinished` refuses a restored catalog until then.

**Not chosen.** Having the catalog name its marker in advance. Two restores of one epoch have the same marker, so the second would make the first one's catalog pass.

**The tests** are `nodes-accept-the-catalog-of-an-abandoned-restore` and `TestARestoreThatIsCutShortNeverOutranksLaterWrites`.

**What it costs.** After a restore that is killed in its last three seconds, nodes accept neither catalog until it is run again.
