# A filter matched rows that it did not mean

**Who found it.** The independent tests of keyed tables and of the core. `delete --where 'billing.zip!=shipping.zip'` removed every row. `f.eq.16777217` matched the float 16777216, and a time's digits below a microsecond were ignored.

**The cause.** The command knew only the names of whole columns, and took any other word for text. Nodes read a constant as they read a value in a write.

**The fix.** The command also refuses a field of a nested column, a hidden column, SQL's words such as `current_date`, and for an earlier version a column's earlier name.
A node turns an inequality with a rounded constant into the one that has the same rows. It refuses `eq`, `ne` and `in` with such a constant, since the user may mean either the constant or what a write made of it.

**The tests** are `command-compares-a-field-with-another-fields-name`, `TestAWordThatSQLWouldNotTakeForTextIsRefused` and `TestAFilterDoesNotRoundItsConstant`.

**What it costs.** A program that looks rows up by a time in nanoseconds must cut it to microseconds.
