"""The engines read the random tables of test/model, and must agree with its model.

The tables have been through deletes and retention, so many have position deletes.

MODEL_SEED and MODEL_SEEDS choose the seeds, as -seed and -seeds do there.
"""

import base64
import collections
import decimal
import json
import os
import subprocess
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg import expressions
from pyiceberg.io.pyarrow import ArrowScan

import engines
import local

FIRST, COUNT = int(os.environ.get("MODEL_SEED", 0)), int(os.environ.get("MODEL_SEEDS", 16))
pytestmark = pytest.mark.xdist_group("model")  # so that only one worker fills the tables

OPERATORS = {"eq": ("=", expressions.EqualTo), "ne": ("<>", expressions.NotEqualTo),
             "lt": ("<", expressions.LessThan), "le": ("<=", expressions.LessThanOrEqual),
             "gt": (">", expressions.GreaterThan), "ge": (">=", expressions.GreaterThanOrEqual)}


@pytest.fixture(scope="module")
def exported(tmp_path_factory):
    return tmp_path_factory.mktemp("models")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, exported):
    """Fills the tables under short epochs, and serves them under long ones, which give a slow engine time."""
    directory = tmp_path_factory.mktemp("cluster")
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("TURNTABLE_EPOCH_LENGTH", "300ms")
        environment.setenv("TEST_TURNTABLE_BINARY", str(local.BINARY))
        with local.up(directory, 0):
            subprocess.run(["go", "test", "./test/model", "-count=1", f"-seed={FIRST}", f"-seeds={COUNT}",
                            f"-cluster={directory}", f"-export={exported}"], cwd=local.BINARY.parents[1], check=True)
        (directory / "cluster.json").unlink(missing_ok=True)
        environment.setenv("TURNTABLE_EPOCH_LENGTH", "30s")
        environment.setenv("TURNTABLE_CHANGE_SETTINGS", "true")
        with local.up(directory, 0) as running:
            yield running


@pytest.fixture(scope="module", params=engines.ALL)
def engine(request, cluster):
    return request.param(cluster.token_only(), cluster.urls[0])


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_an_engine_agrees_with_the_model(engine, exported, seed):
    table = f"seed_{seed}"
    model = pa.ipc.open_stream((exported / f"{table}.arrow").read_bytes()).read_all()
    rows = rows_of(model, model.schema)
    wrong = []

    def check(where, want, arrow=None):
        arrow = engine.read(table, where) if arrow is None else arrow
        if isinstance(engine, engines.ClickHouse):
            arrow = engine.with_types(arrow, model.schema)
        got, want = collections.Counter(rows_of(arrow, model.schema)), collections.Counter(want)
        if got != want:
            wrong.append(f"{where!s:.200}: {(want - got).total()} of {want.total()} rows are missing, "
                         f"and {(got - want).total()} others came")

    check("true", rows)
    for condition in json.loads((exported / f"{table}.json").read_text()):
        if isinstance(engine, engines.PyIceberg) and "." in condition["column"]:
            continue  # It takes the name for a path into a struct, and raises an error.
        where, want = FILTERS[type(engine)](condition), [rows[i] for i in condition["rows"]]
        if isinstance(engine, engines.PyIceberg) and holds_for_every_float(condition):
            # PyIceberg's bug on any table (test_pyiceberg_bugs.py) must add exactly the rows that it explains.
            scan = engine.catalog.load_table(f"default.{table}").scan(where)
            check(where, want + rows_of(nulls_in_float_files(scan, condition["column"]), model.schema), scan.to_arrow())
            where = expressions.And(expressions.NotNull(condition["column"]), where)
        check(where, want)
    assert not wrong, "\n".join(wrong)


def holds_for_every_float(c):
    sign = {"lt": 1, "le": 1, "gt": -1, "ge": -1}.get(c["op"], 0)
    return c["type"] == "double" and sign * float(c["text"]) > 3.4028235e38


def nulls_in_float_files(scan, column):
    """Returns the rows with a null in column, from those of the scan's files that were written while it was a float."""
    field_id = str(scan.projection().find_field(column).field_id).encode()

    def has_floats(task):
        with scan.io.new_input(task.file.file_path).open() as file:
            return any(f.type == pa.float32() and f.metadata[b"PARQUET:field_id"] == field_id for f in pq.read_schema(file))

    nulls = ArrowScan(scan.table_metadata, scan.io, scan.projection(), expressions.IsNull(column))
    return nulls.to_table([task for task in scan.plan_files() if has_floats(task)])


def rows_of(arrow, schema):
    """Returns tuples that are equal only if the values are: -0 is not 0, and no date has to fit Python's."""
    assert arrow.column_names == schema.names
    columns = []
    for column, field in zip(arrow.columns, schema):
        if field.type == pa.uuid():
            # Arrow's own type for a UUID is new, and only some engines use it.
            columns.append([uuid.UUID(v) if isinstance(v, str) else v for v in column.to_pylist()])
            continue
        same = {pa.large_string(): pa.string(), pa.large_binary(): pa.binary()}
        assert same.get(column.type, column.type) == field.type, field.name
        if pa.types.is_floating(field.type) or pa.types.is_temporal(field.type):
            column = column.combine_chunks().view(pa.int32() if field.type.bit_width == 32 else pa.int64())
        columns.append(column.to_pylist())
    return list(zip(*columns))


def content(c):
    return c["text"].encode() if c["type"] == "string" else base64.b64decode(c["text"])


def pyiceberg_filter(c):
    parse = {"boolean": json.loads, "float": lambda text: pa.scalar(float(text), pa.float32()).as_py(),
             "double": float, "decimal": decimal.Decimal,
             "string": str, "uuid": uuid.UUID, "binary": base64.b64decode}.get(c["type"].split("(")[0])
    test = OPERATORS[c["op"]][1](c["column"], parse(c["text"]) if parse else c["number"])
    # In Iceberg's expressions, unlike SQL's, a null may differ from a constant. PyIceberg says so where a file lacks the column.
    return expressions.And(expressions.NotNull(c["column"]), test) if c["op"] == "ne" else test


def duckdb_filter(c):
    if c["type"] in ("string", "binary"):
        constant = ("decode(from_hex('{}'))" if c["type"] == "string" else "from_hex('{}')").format(content(c).hex())
    else:
        constant = f"""'{c["text"]}'::{c["type"]}"""
    name = c["column"].replace('"', '""')
    return f'"{name}" {OPERATORS[c["op"]][0]} {constant}'


def spark_filter(c):
    spelling = {"timestamp": "timestamp_ntz", "timestamptz": "timestamp", "uuid": "string"}.get(c["type"], c["type"])
    constant = f"X'{content(c).hex()}'" if c["type"] in ("string", "binary") else f"""'{c["text"]}'"""
    return f'`{c["column"]}` {OPERATORS[c["op"]][0]} CAST({constant} AS {spelling})'


def clickhouse_filter(c):
    kind, text = c["type"], f"""'{c["text"]}'"""
    if kind in ("string", "binary"):
        constant = f"unhex('{content(c).hex()}')"
    elif kind.startswith("timestamp"):
        constant = f"fromUnixTimestamp64Micro(toInt64({c['number']}))"
    elif kind == "date":
        constant = f"toDate32('1970-01-01') + toInt32({c['number']})"
    else:
        spelling = {"int": "Int32", "long": "Int64", "uuid": "UUID"}.get(kind, kind)
        constant = f"CAST({text} AS {spelling})"
    name = c["column"].replace("\\", "\\\\").replace("`", "\\`")
    if kind == "uuid" and c["op"] not in ("eq", "ne"):  # ClickHouse orders UUIDs by their second half, in any table.
        return f'toString(`{name}`) {OPERATORS[c["op"]][0]} {text}'
    return f'`{name}` {OPERATORS[c["op"]][0]} {constant}'


FILTERS = {engines.ClickHouse: clickhouse_filter,
           engines.PyIceberg: pyiceberg_filter, engines.DuckDB: duckdb_filter, engines.Spark: spark_filter}
