# A new field's values went into a renamed column

**Found by** the test of engines and keyed tables for Debezium, and by the test of clients and connectors for an evolving topic. `price` was renamed, and the source gave that name to a new field. Its values landed in the old column.

**The cause.** A column still answers to its earlier names. Three places each decided what a record with two names of one column means, and all took whichever was not null.

**The fix.** `Intake.Reused` has the rule: two fields of one schema are never one column, so the earlier name is a new field. An evolving topic adds its column. Elsewhere it is rescued or refused like any unknown field, and Debezium's events wait.
A binding no longer depends on a record's values, so the second decoding for that is gone. A null under the earlier name is still passed over in an ordinary topic, since a schema may keep a field that it no longer fills.

**The tests** are `debezium-puts-a-new-columns-values-into-the-renamed-one`, `an-evolving-topic-puts-a-new-fields-values-into-a-renamed-column` and `TestTwoNamesOfOneColumnAreTwoFields`.

**The cost.** A producer whose schema has both names, and that fills only the earlier one, now needs a column or a rescue column for it.
