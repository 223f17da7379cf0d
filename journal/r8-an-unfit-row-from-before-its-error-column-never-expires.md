# An unfit row from before its error column never expired

**Found by** the test of each new mechanism against each older operation. A table with only `_turntable_value` took an unfit record, and got the other two columns and a rule later. That row stayed for ever.

**Cause.** Expiry knew an unfit row only by its error, and its age only by its arrival. Both are null in such a row.

**Fix.** In the versions that lacked either column, a row counts as unfit if it has a record's bytes or key and no ordinary value. It goes by its version's time.
The search by which deletes look for copies tests only 32 columns, and would have taken sparse rows that are fit. So expiry tests all, in several searches if need be.

**Tests.** `an-unfit-row-from-before-its-error-column-never-expires`, `holds-a-sparse-row-is-not-expired-as-unfit`.

**Cost.** Three more searches of those old versions at each look, while the history has them. A fit record of nulls alone from that time expires too, and its age is by one node's clock.
