# Tests that expected nested types and quoted numbers to be refused

Both are taken now. Each test still checks a refusal in the same place.

| test | before | now |
| --- | --- | --- |
| `TestValues` | `"7"` is refused for a `long` | It reads back as 7. `TestSpellingsThatMeanOneThing` has `"007"` and `"1.000"` refused. |
| `TestArrowTypesConvertOnlyWithoutLoss` | a list is a type that no column can have | A `string` column can't take a list, and no column can have a list of durations. |
| `test_definitions.py`, each engine's refusals | a list of ints | a list of `time`, or for Spark a map with `double` keys |
| `test_types_that_need_more_than_a_lookup` | a frame's list of ints has no type | A list of only `None` has none. |
| the model-based test, `FuzzAgainstArrowsReader` | | The seeds that there were draw what they drew. New ones draw nested types. Only these take the field ids from Iceberg's schema, where the others predict them. |
| the model's read with the command | After a table of the same name, `--after` without `--generation` was rightly refused, which failed seed 1000126. | It gives the generation, as its HTTP reads do. |

Checked by someone who did not write the change: as strict. None is a fault test, and each refusal that has gone has another in its place.
