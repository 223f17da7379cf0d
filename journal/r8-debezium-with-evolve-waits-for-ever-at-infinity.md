# An evolving topic of Debezium's waited for ever at 'infinity'

**Found** by the test of [the fix that adds columns by Connect's schemas](r8-debezium-with-evolve-keeps-a-decimal-without-its-scale.md), with 37 of Postgres's types and their extreme values.
At 57518ada all of them landed, among the rescued fields. With that fix, `'infinity'` in a date or timestamp, a year outside 0 to 9999, and a NaN or an infinity in a float held up the table.

**The cause.** The topic now adds a column of the field's type, which can't hold those values. No alteration widens it to one that can.

**The fix.** An evolving topic rescues such a field, and leaves its optional column null. Any other value that does not fit still waits, as when the source's column has got another type.
Columns of `json` or `string` for all times and floats would have taken them too, but engines could not compute with those.

**The tests** are `debezium-with-evolve-waits-for-ever-at-infinity` and `TestAnEvolvingTopicRescuesWhatNoColumnOfItsTypeCanHold`.

**What is left.** Debezium 3.1 sends a `numeric` with a negative scale as a number of 2,000 digits, which now waits for a `json` column.

**The cost** is one look at each time and float, only in evolving topics.
