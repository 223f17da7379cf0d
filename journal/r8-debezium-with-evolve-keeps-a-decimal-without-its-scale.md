# Debezium's decimals were rescued without their scale

**Found by** the test of engines and keyed tables. With `--evolve` and JSON with schemas, 12.50 and 1.250 were both kept as `"BOI="`.

**The cause.** Only a registry's schemas gave columns. The field was rescued as Connect had encoded it, and its schema was thrown away. A `json` column and a struct's unknown fields lost it in the same way.

**The fix.** An evolving topic adds and widens columns by the schemas in the records too. Whatever is kept as JSON is first spelt out by its schema: a decimal as a number, and a time as text.

**The tests** are `debezium-with-evolve-keeps-a-decimal-without-its-scale`, `TestConnectsSchemaGivesAColumnThatTakesItsValues` and `TestAValueThatIsKeptAsJSONNeedsNoSchema`.

**The cost.** An evolving topic compares the beginning of each record with the last schema. A `json` column that had Connect's counts gets text from now on.
