# The command printed a removal as a row

**Who found it.** The independent test of keyed tables. In a table on a terminal, `read --after` and `--follow` showed a removal just like a row with nulls.

**The cause.** The columns were those of the first row, and only removals have `_turntable_deleted`.

**The fix.** A keyed table's changes are always printed with that column.

**The tests** are `command-prints-a-removal-as-a-row` and those of `cli`.

**What it costs.** Such a read with `--columns` describes its table first.
