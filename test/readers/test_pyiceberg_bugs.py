"""PyIceberg's own bugs, on a table that only PyIceberg has touched. When one is fixed, what allows for it elsewhere must go.

It converts a filter's constant to the type that each file has, and not the file's values to the table's type.
"""

import pyarrow as pa
import pytest
from pyiceberg import types
from pyiceberg.catalog.memory import InMemoryCatalog
from pyiceberg.expressions import GreaterThan, LessThan


@pytest.mark.parametrize("narrow, wide, where, wrong", [
    (pa.float32(), types.DoubleType(), LessThan("c", 1e300), [1, None]),
    (pa.int32(), types.LongType(), LessThan("c", 1 << 40), [1, None]),
    (pa.float32(), types.DoubleType(), GreaterThan("c", 0.999999999), []),
], ids=["beyond a float", "beyond an int", "between two floats"])
def test_a_filter_is_wrong_in_files_from_before_a_widening(tmp_path, narrow, wide, where, wrong):
    catalog = InMemoryCatalog("own", warehouse=tmp_path.as_uri())
    catalog.create_namespace("default")
    rows = pa.table({"c": pa.array([1, None], narrow)})
    table = catalog.create_table("default.t", rows.schema)
    table.append(rows)
    with table.update_schema() as update:
        update.update_column("c", wide)
    assert table.scan(where).to_arrow()["c"].to_pylist() == wrong
    table.overwrite(table.scan().to_arrow())  # the same rows, in a file of the wider type
    assert table.scan(where).to_arrow()["c"].to_pylist() == [1]
