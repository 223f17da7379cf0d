"""Engines read filled columns like any other, and the nodes fill them in the rows that engines write."""

import base64
import datetime
import json

import pyarrow
import pytest
import writers
from test_kafka_rows import produce
from test_statements import cluster_with, new_table

pytestmark = [pytest.mark.xdist_group("filled"), pytest.mark.filterwarnings("ignore:Merge on read is not yet supported")]
FILLED = [{"name": "_turntable_writer", "type": "string"}, {"name": "_turntable_arrived", "type": "timestamptz"}]
FORGED = datetime.datetime(2001, 1, 1, tzinfo=datetime.timezone.utc)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("filled")


@pytest.fixture(scope="module")
def site(directory):
    yield from cluster_with(directory, "3s")


@pytest.mark.parametrize("kind", writers.ALL)
def test_an_engine_stamps_the_rows_that_it_changes_and_no_others(site, kind):
    name, node = new_table(site, [(n, 0, n) for n in range(4)], writers.COLUMNS + FILLED, writers.SNAPSHOT | writers.updatable_by(kind))
    writer = kind(site, site.urls[0])

    def stamps():
        rows = map(json.loads, node.call("GET", f"/v1/tables/{name}/rows").splitlines())
        return {row["n"]: (row["_turntable_writer"], datetime.datetime.fromisoformat(row["_turntable_arrived"])) for row in rows}

    before = stamps()
    writer.delete(name, "n = 0")
    writer.update(name, "n = 1", 10)
    if kind is writers.PyIceberg:
        loaded = writer.load(name)
        loaded.append(pyarrow.Table.from_pylist([{"n": 4, "lane": 0, "v": 4, "_turntable_writer": "boss", "_turntable_arrived": FORGED}], loaded.schema().as_arrow()))
    else:
        writer.run(f"INSERT INTO {writer.name(name)} VALUES (4, 0, 4, 'boss', TIMESTAMP '2001-01-01 00:00:00')")
    after = stamps()
    tokens = {token["name"] for token in json.loads(node.call("GET", "/v1/tokens"))["tokens"]}
    assert after.keys() == {1, 2, 3, 4} and (after[2], after[3]) == (before[2], before[3])
    assert after[1][0] == after[4][0] and after[1][0] in tokens and before[1][1] < after[1][1] < after[4][1]
    assert writer.select(name, "_turntable_writer = 'first'") == [(2, 0, 2), (3, 0, 3)]


@pytest.mark.parametrize("kind", writers.ALL)
def test_an_engine_changes_only_its_own_rows_bytes_and_leaves_no_unfit_row_unseen(site, directory, kind):
    kept = [{"name": "_turntable_value", "type": "binary"}, {"name": "_turntable_error", "type": "string"}]
    name, node = new_table(site, [], [column | {"required": False} for column in writers.COLUMNS] + kept, writers.SNAPSHOT | writers.updatable_by(kind))
    produce(directory, name, [(1, 0, 1), (2, 0, 2), (3, 0, 3), (4, 0, "heavy")])
    writer = kind(site, site.urls[0])

    def values():
        rows = map(json.loads, node.call("GET", f"/v1/tables/{name}/rows").splitlines())
        return {row["n"]: row["_turntable_value"] and json.loads(base64.b64decode(row["_turntable_value"]))["v"] for row in rows}

    writer.update(name, "n = 1", 10)
    with pytest.raises(Exception, match="unfit rows"):
        writer.delete(name, "n = 2")
    assert values() == {1: None, 2: 2, 3: 3, None: "heavy"}
    writer.delete(name, "_turntable_error IS NOT NULL")
    writer.delete(name, "n = 2")
    assert values() == {1: None, 3: 3}
