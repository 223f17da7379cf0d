"""PyIceberg's own bugs, on a table that only PyIceberg has touched. When one is fixed, what allows for it elsewhere must go.

It converts a filter's constant to the type that each file has, and not the file's values to the table's type.
"""

import pyarrow as pa
import pytest
from pyarrow import parquet
from pyiceberg import types
from pyiceberg.catalog.memory import InMemoryCatalog
from pyiceberg.exceptions import ResolveError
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


def test_no_file_serves_both_an_incremental_read_and_time_travel_after_a_widening(tmp_path):
    """Both read a snapshot's own files. One needs today's types in them, and the other those of the snapshot."""
    catalog = InMemoryCatalog("own", warehouse=tmp_path.as_uri())
    catalog.create_namespace("default")
    rows = pa.table({"c": pa.array([1], pa.float32())})
    table = catalog.create_table("default.t", rows.schema)
    table.append(rows)
    with table.update_schema() as update:
        update.update_column("c", types.DoubleType())
    earlier = table.scan(snapshot_id=table.current_snapshot().snapshot_id)
    incremental = table.incremental_append_scan(row_filter=GreaterThan("c", 0.999999999))
    assert (len(earlier.to_arrow()), len(incremental.to_arrow())) == (1, 0)

    [file] = tmp_path.rglob("*.parquet")
    parquet.write_table(rows.cast(table.schema().as_arrow()), file)
    assert len(incremental.to_arrow()) == 1
    with pytest.raises(ResolveError):
        earlier.to_arrow()


def test_a_null_list_of_structs_becomes_an_empty_one(tmp_path):
    catalog = InMemoryCatalog("own", warehouse=tmp_path.as_uri())
    catalog.create_namespace("default")
    rows = pa.table({"c": pa.array([None, [{"a": 1}]])})
    table = catalog.create_table("default.t", rows.schema)
    table.append(rows)
    assert table.scan().to_arrow()["c"].to_pylist() == [[], [{"a": 1}]]
