# PyIceberg took a null struct's required field for a value

**Found by** the independent test of engines.

**How it showed.** `delete("weight.grams < 100")` also removed the rows without a `weight`, and `weight.grams IS NULL` found none.

**The cause.** PyIceberg takes a required field to be never null, whatever its struct is.

**The fix.** PyIceberg's loads, published metadata and the data files call such a field optional. Readers of every format go by a file's own levels, so this needs no new one. Older files count as outdated, and are copied or rewritten when an engine loads the table.

**What it costs.** PyIceberg's first load of a large table with such a field waits for that rewriting.

**What failed.** The table's schema alone was not enough: `IS NULL` still found nothing, because PyIceberg binds a filter to each file's schema again.

**The tests.** The case `pyiceberg-delete-removes-rows-whose-struct-is-null`, and `test_a_required_field_is_null_for_pyiceberg_where_its_struct_is_and_nowhere_else`.
