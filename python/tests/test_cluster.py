import concurrent.futures
import datetime
import decimal
import functools
import json
import os
import signal
import subprocess
import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY

import turntable

VALUES = {
    "boolean": True,
    "int": -(2**31),
    "long": 2**63 - 1,
    "float": 0.5,
    "double": -1e300,
    "decimal(38,9)": decimal.Decimal("-12345678901234567890.000000001"),
    "date": datetime.date(1969, 12, 31),
    "timestamp": datetime.datetime(2026, 3, 31, 8, 15, 0, 1),
    "timestamptz": datetime.datetime(2026, 3, 31, 8, 15, tzinfo=datetime.timezone(datetime.timedelta(hours=1))),
    "string": 'ü "\n',
    "uuid": uuid.uuid4(),
    "binary": b"\x00\xff",
}
COLUMNS = {f"c{i}": kind for i, kind in enumerate(VALUES)}
ROWS = [dict(zip(COLUMNS, VALUES.values())), dict.fromkeys(COLUMNS)]


def test_every_type_as_dicts_and_as_arrow(db):
    db.create_table("types", COLUMNS)
    first = db.append("types", ROWS)
    table = db.read("types")
    assert table.to_pylist() == ROWS
    assert int(table.schema.metadata[b"turntable.version"]) >= first.version
    db.append("types", table)
    assert db.read("types", after=first.version).to_pylist() == ROWS


@pytest.mark.parametrize("spark", [False, True])
def test_load_reads_the_parquet_that_others_write(db, directory, tmp_path, spark):
    name = f"parquet_{int(spark)}"
    db.create_table(name + "_source", COLUMNS)
    db.append(name + "_source", ROWS)
    table = db.read(name + "_source")
    if spark:  # whose times have no way to say that they lack a zone
        table = table.drop_columns("c7")
    path = tmp_path / f"{name}.parquet"
    pq.write_table(table, path, row_group_size=1, use_deprecated_int96_timestamps=spark, store_decimal_as_integer=spark)
    subprocess.run([BINARY, "load", "--dir", directory, path], check=True)
    assert db.read(name).equals(table)


def test_pandas(db):
    db.create_table("frames", {"n": "int", "depot": "string", "at": "timestamptz"})
    frame = pd.DataFrame(
        {
            "n": [1, None],
            "depot": pd.Categorical(["a", "b"]),
            "at": pd.to_datetime(["2026-01-31T08:00:00.123456789Z", None]),
        },
        index=[7, 9],
    )
    assert db.append("frames", frame).rows == 2
    at = datetime.datetime(2026, 1, 31, 8, 0, 0, 123456, datetime.timezone.utc)
    assert db.read("frames").to_pylist() == [{"n": 1, "depot": "a", "at": at}, {"n": None, "depot": "b", "at": None}]
    assert db.read("frames", where="depot.eq.b", columns=["n"]).to_pydict() == {"n": [None]}
    assert db.read("frames", where=["n.gt.1", "depot.eq.a"]).num_rows == 0


def test_names_and_refusals(db):
    db.create_table("named", {"n": "long"}, required=["n"])
    for name in {"key": "k"}, {"producer": "p", "sequence": 1}:
        first, again = (db.append("named", pa.table({"n": [1]}), **name) for _ in range(2))
        assert (first.duplicate, again.duplicate, again.version) == (False, True, first.version)
        with pytest.raises(turntable.Refused) as refusal:
            db.append("named", {"n": 2}, **name)
        assert refusal.value.code == "key_reused"
    with pytest.raises(turntable.Refused, match='line 2: column "n"'):
        db.append("named", [{"n": 1}, {}])
    assert db.add_column("named", "note", "string")["rows"] == db.describe("named")["rows"] == 2
    assert "named" in db.tables()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_no_write_fails_or_doubles_when_the_holder_is_lost(own_cluster, fault):
    nodes = {p["name"]: p for p in own_cluster["processes"] if p["role"] == "node"}
    db = turntable.Client([node["url"] for node in nodes.values()], own_cluster["token"], try_timeout=2)
    db.create_table("scans", {"n": "long"})
    writes = 1000
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        receipts = [pool.submit(db.append, "scans", {"n": n}) for n in range(writes)]
        receipts[50].result()
        history = [BINARY, "history", "scans", "--limit", "1", "--json", "--url", nodes["node-1"]["url"]]
        newest = subprocess.check_output(history, env={"TURNTABLE_TOKEN": own_cluster["token"]})
        holder = nodes[json.loads(newest)["node"]]["pid"]
        os.kill(holder, fault)
        assert not receipts[-1].done(), "the fault came too late to show anything"
    if fault == signal.SIGSTOP:
        os.kill(holder, signal.SIGCONT)  # it still has the attempts that were sent again elsewhere
    assert [receipt.result().rows for receipt in receipts] == [1] * writes
    assert sorted(db.read("scans")["n"].to_pylist()) == list(range(writes))


def test_alterations(db):
    db.create_table("altered", {"n": "int", "..": "string"})
    db.append("altered", {"n": 1, "..": "x"})
    db.widen_column("altered", "n", "long")
    db.rename_column("altered", "n", "m")
    db.drop_column("altered", "..")
    assert db.rename_table("altered", "moved")["name"] == "moved"
    db.drop_table("moved")
    assert "moved" not in db.tables() and [t["name"] for t in db.dropped_tables()] == ["moved"]
    db.undrop_table("moved", "back")
    assert db.read("back").to_pylist() == [{"m": 1}]


def test_tokens_are_made_listed_and_revoked(own_cluster):
    urls = [p["url"] for p in own_cluster["processes"] if p["role"] == "node"]
    db = turntable.Client(urls, own_cluster["token"])
    db.create_table("scans", {"n": "long"})
    depot = turntable.Client(urls, db.create_token("depot-9", "append", tables=["scans"], producer="d9"))
    assert [(t["name"], t["right"], t["producer"]) for t in db.tokens()] == [("depot-9", "append", "d9")]
    assert depot.append("scans", {"n": 1}).rows == depot.append("scans", {"n": 2}, producer="d9", sequence=1).rows == 1
    for forbidden in (lambda: depot.read("scans"), lambda: depot.append("scans", {"n": 3}, producer="d8", sequence=1)):
        with pytest.raises(turntable.Refused) as refusal:
            forbidden()
        assert refusal.value.code == "forbidden"
    db.revoke_token("depot-9")
    assert db.tokens() == []
    quota = {"bytes_per_second": 1000}
    secrets = db.create_tokens([{"name": name, "quota": quota, "expires_at": datetime.timedelta(days=1)} for name in "cab"])
    assert turntable.Client(urls, secrets["a"]).tables() == ["scans"]
    assert [(t["name"], t["quota"]) for t in db.tokens(after="a", limit=1)] == [("b", quota)]


def test_a_confined_token_has_only_its_own_rows(own_cluster):
    urls = [p["url"] for p in own_cluster["processes"] if p["role"] == "node"]
    db = turntable.Client(urls, own_cluster["token"])
    db.create_table("scans", {"depot": "string", "n": "long"})
    db.append("scans", {"depot": "leeds", "n": 0})
    where = {"column": "depot", "value": "york"}
    york, reader = (turntable.Client(urls, db.create_token(right, right, where=where)) for right in ("write", "read"))
    assert [t["where"] for t in db.tokens()] == [where, where]
    york.append("scans", {"depot": "york", "n": 1})
    york.append("scans", pa.table({"depot": ["york"], "n": [2]}), key="k", in_pieces=True)
    for rows in ({"depot": "leeds", "n": 9}, pa.table({"depot": ["york", "leeds"], "n": [9, 9]})):
        with pytest.raises(turntable.Refused) as refusal:
            york.append("scans", rows)
        assert refusal.value.code == "row_forbidden"
    assert reader.read("scans")["n"].to_pylist() == [1, 2]
    assert next(reader.follow("scans"))["n"] == 1
    assert db.read("scans")["n"].to_pylist() == [0, 1, 2]


def test_a_token_that_is_renewed_is_asked_for_at_each_attempt(db, directory):
    db.create_table("renewed", {"n": "long"})
    urls = [p["url"] for p in json.loads((directory / "cluster.json").read_text())["processes"] if p["role"] == "node"]
    given = [OSError("the issuer is down"), "expired", db.create_token("renewed", "write")]

    def token():
        if isinstance(present := given.pop(0) if len(given) > 1 else given[0], Exception):
            raise present
        return present

    depot = turntable.Client(urls, token)
    depot.append("renewed", {"n": 1})
    assert depot.read("renewed").to_pylist() == [{"n": 1}]
    given[:] = ["expired", "expired too"]
    with pytest.raises(turntable.Refused):
        depot.read("renewed")


def test_a_stolen_tokens_tokens_are_named_and_can_be_revoked(own_cluster):
    urls = [p["url"] for p in own_cluster["processes"] if p["role"] == "node"]
    db = turntable.Client(urls, own_cluster["token"])
    db.create_token("innocent", "read")
    thief = turntable.Client(urls, db.create_token("stolen", "admin"))
    turntable.Client(urls, thief.create_token("child", "admin")).create_token("grandchild", "read")
    assert db.revoke_token("stolen") == ["child", "grandchild"]
    assert sorted(t["name"] for t in db.tokens()) == ["child", "grandchild", "innocent"]
    assert db.revoke_token("stolen", made=True) == ["child", "grandchild"]
    assert [t["name"] for t in db.tokens()] == ["innocent"]


def test_a_read_goes_on_only_in_its_own_table(db):
    db.create_table("resumed", {"n": "long"})
    db.append("resumed", {"n": 1})
    seen = db.read("resumed").schema.metadata
    place = {"after": int(seen[b"turntable.version"]), "generation": seen[b"turntable.generation"].decode()}
    db.append("resumed", {"n": 2})
    assert db.read("resumed", **place).to_pylist() == [{"n": 2}]
    assert db.read("resumed", after=seen[b"turntable.version"], generation=seen[b"turntable.generation"]).to_pylist() == [{"n": 2}]
    db.drop_table("resumed")
    db.create_table("resumed", {"n": "long"})
    first, _ = db.append("resumed", {"n": 3}), db.append("resumed", {"n": 4})
    for stale in (place, {"after": place["after"]}):
        with pytest.raises(turntable.Refused) as refusal:
            db.read("resumed", **stale)
        assert refusal.value.code == "table_altered"
    assert db.read("resumed", after=first.version, generation=db.generation("resumed")).to_pylist() == [{"n": 4}]


@pytest.mark.parametrize("call", ["delete", "retain"])
def test_a_retry_spares_the_table_that_took_the_name(db, monkeypatch, call):
    for name in (call, f"{call}_staging"):
        db.create_table(name, {"n": "long", "at": "timestamptz"})
        db.append(name, [{"n": 1}])
    send = db._nodes._try

    def lose_the_answer(method, *rest):
        answer = send(method, *rest)
        if method == "GET":
            return answer
        monkeypatch.undo()
        db.rename_table(call, f"{call}_old")
        db.rename_table(f"{call}_staging", call)
        raise turntable.nodes._Passing("the answer was lost", may_land=True)

    monkeypatch.setattr(db._nodes, "_try", lose_the_answer)
    if call == "delete":
        receipt = db.delete(call, "n.ge.0")
        assert (receipt.table, receipt.rows, receipt.duplicate) == ("delete_old", 1, True)
    else:
        with pytest.raises(turntable.Refused):
            db.set_retention(call, "at", "1h")
    assert db.describe(call)["rows"] == 1 and "retention" not in db.describe(call)


def test_delete_and_retention(db):
    db.create_table("removals", {"n": "long", "at": "timestamptz"})
    db.append("removals", [{"n": n} for n in range(5)])
    first = db.delete("removals", ["n.ge.1", "n.lt.3"], key="k")
    assert (first.rows, first.duplicate) == (2, False)
    again = db.delete("removals", ["n.ge.1", "n.lt.3"], key="k")
    assert (again.version, again.rows, again.duplicate) == (first.version, 2, True)
    assert db.delete("removals", "n.eq.4").rows == 1
    assert db.read("removals")["n"].to_pylist() == [0, 3]
    assert db.read("removals", version=first.version, partial=True)["n"].to_pylist() == [0, 3, 4]
    assert db.read("removals", where=["n.in.[3, 4]", "n.is_not.null"])["n"].to_pylist() == [3]
    assert db.delete("removals", "n.is.null").rows == 0
    with pytest.raises(turntable.Refused):
        db.delete("removals", [])
    assert db.set_retention("removals", "at", "30d")["retention"] == {"column": "at", "keep": "720h"}
    assert db.set_retention("removals", "at", "2160h")["retention"] == {"column": "at", "keep": "2160h"}
    assert "retention" not in db.set_retention("removals", None)


def test_values_of_numpy_and_pandas_in_dicts(db):
    db.create_table("scalars", {"n": "long", "x": "double", "ok": "boolean", "at": "timestamp", "day": "date", "more": "json"})
    at = datetime.datetime(2026, 1, 31, 8, 0, 0, 123456)
    db.append("scalars", [
        {"n": np.int64(2**63 - 1), "x": np.float32(0.1), "ok": np.True_, "at": np.datetime64("2026-01-31T08:00:00.123456789"),
         "day": np.datetime64("2026-01-31"), "more": {"a": np.array([[1, 2]], np.uint8), "b": pd.NA}},
        {"n": pd.NA, "x": np.float64(2), "ok": pd.NA, "at": pd.Timestamp("2026-01-31T08:00:00.123456789"), "day": pd.NaT},
        {"at": np.datetime64("NaT", "ns")},
    ], producer="p", sequence=np.int64(7))
    assert db.read("scalars", limit=np.int64(3)).to_pydict() | {"more": None} == {
        "n": [2**63 - 1, None, None], "x": [0.1, 2, None], "ok": [True, None, None], "at": [at, at, None],
        "day": [at.date(), None, None], "more": None,
    }
    assert json.loads(db.read("scalars")["more"][0].as_py()) == {"a": [[1, 2]], "b": None}
    assert db.last_sequence("scalars", "p") == 7
    with pytest.raises(TypeError, match="complex"):
        db.append("scalars", {"x": np.complex64(1)})


def test_a_timedelta_is_a_duration(db):
    db.create_table("kept", {"at": "timestamptz"})
    want = db.set_retention("kept", "at", "2160h")["retention"]
    for keep in [datetime.timedelta(days=90), pd.Timedelta(days=90), np.timedelta64(90, "D"), np.timedelta64(90 * 86400 * 10**9, "ns")]:
        db.set_retention("kept", None)
        assert db.set_retention("kept", "at", keep)["retention"] == want


def test_a_depots_token(db, directory):
    db.create_table("depots", {"n": "long"})
    secret = db.create_token("depot-1", "append", tables=["depots"], producer="..", expires_at=datetime.timedelta(days=1))
    assert "expires_at" in next(t for t in db.tokens() if t["name"] == "depot-1")
    urls = [p["url"] for p in json.loads((directory / "cluster.json").read_text())["processes"] if p["role"] == "node"]
    with turntable.Client(urls, secret) as depot:
        depot.append("depots", {"n": 1}, producer="..", sequence=41)
        for duplicate in [False, True]:
            assert depot.append("depots", pa.table({"n": [2, 3]}), key="k", in_pieces=True).duplicate == duplicate
        assert depot.last_sequence("depots", "..") == 41


def test_dirty_rows_are_rescued_or_diverted(db):
    db.create_table("dirty", {"n": "int", "extra": "json"})
    assert db.set_rescue("dirty", "extra")["rescue"] == "extra"
    receipt = db.append("dirty", [{"n": 1, "tags": ["a", {"b": 2**70}]}, {"n": "heavy"}], divert=True)
    assert (receipt.rows, receipt.rejected) == (1, 1)
    db.append("dirty", pd.DataFrame({"n": [2], "volts": [3.5]}))
    assert db.append("dirty", pd.DataFrame({"n": [3, 3.5]}), divert=True).rejected == 1
    assert [e and json.loads(e) for e in db.read("dirty")["extra"].to_pylist()] == [{"tags": ["a", {"b": 2**70}]}, {"volts": 3.5}, None]
    assert [json.loads(r["record"]) for r in db.rejects("dirty")] == [{"n": "heavy"}, {"n": 3.5}]
    db.add_column("dirty", "volts", "double")
    for remove in functools.partial(db.delete, "dirty", "n.eq.3"), functools.partial(db.drop_column, "dirty", "volts"):
        with pytest.raises(turntable.Refused, match="rejects") as refusal:
            remove()
        assert refusal.value.code == "copies_remain"
        remove(keep_copies=True)
    assert db.read("dirty").column_names == ["n", "extra"] and db.describe("dirty")["rows"] == 2
    assert db.delete("dirty", [f"version.eq.{receipt.version}"], rejects=True).rows == 1
    assert "rescue" not in db.set_rescue("dirty", None)


def test_divert_changes_no_json_value_and_keeps_half_a_surrogate_pair(db):
    db.create_table("texts", {"s": "string", "old": "json"})
    db.rename_column("texts", "old", "doc")
    for frame in {"doc": ['{"a":1}']}, {"old": ['{"a":1}']}, {"new": [{"a": 1}, {"b": 2}]}:
        with pytest.raises(ValueError, match="dicts"):
            db.append("texts", pd.DataFrame(frame), divert=True)
    receipt = db.append("texts", [{"s": "cut \ud83d"}, {"doc": "cut \ud83d"}], divert=True)
    assert (receipt.rows, receipt.rejected) == (1, 1)
    assert json.loads(db.read("texts")["doc"][0].as_py()) == "cut \ud83d"


def test_provenance(db):
    db.create_table("stamped", {"n": "long"}, provenance=True)
    db.append("stamped", [{"n": 1, "_turntable_writer": "boss"}])
    db.append("stamped", first := db.read("stamped"))
    rows = db.read("stamped").to_pylist()
    assert rows[:1] == first.to_pylist() and [row["_turntable_writer"] for row in rows] == ["first"] * 2
    assert rows[0]["_turntable_arrived"] < rows[1]["_turntable_arrived"]


def test_topics(db):
    topic = {"name": "depot.scans-v1", "table": "later", "evolve": True}
    assert [db.set_topic(topic["name"], "later", evolve=True)] == db.topics() == [topic]
    db.delete_topic(topic["name"])
    assert db.topics() == []


def test_a_topic_of_debeziums_names_its_source_table(db):
    db.create_table("mirror", {"id": "long"}, required=["id"], key=["id"])
    topic = db.set_topic("changes", "mirror", envelope="debezium", source_table="public.orders")
    assert topic["source_table"] == "public.orders" and topic in db.topics()
    db.delete_topic("changes")


def test_kafka_columns_are_null_for_what_came_by_http(db):
    db.create_table("unkeyed", {"n": "long"})
    db.append("unkeyed", [{"n": 1}, {"n": "heavy"}], divert=True)
    nulls = dict.fromkeys(["_turntable_key", "_turntable_headers", "_turntable_timestamp", "_turntable_partition"])
    assert db.read("unkeyed", columns=["n", *nulls]).to_pylist() == [{"n": 1} | nulls]
    assert db.rejects("unkeyed", columns=["version", *nulls]) == [{"version": 1} | nulls]


def test_the_newest_row_for_each_value(db):
    db.create_table("tracked", {"parcel": "string", "at": "long"})
    db.append("tracked", [{"parcel": "P1", "at": 2}, {"parcel": "P2", "at": 1}, {"parcel": "P1", "at": 1}])
    both = ['parcel.in.["P1","P2"]']
    assert db.read("tracked", where=both, newest="parcel", by="at").to_pylist() == [{"parcel": "P1", "at": 2}, {"parcel": "P2", "at": 1}]
    assert db.read("tracked", where=both, newest="parcel").to_pylist() == [{"parcel": "P2", "at": 1}, {"parcel": "P1", "at": 1}]


def test_a_read_as_of_a_time(db):
    db.create_table("timed", {"n": "long"})
    db.append("timed", {"n": 1})
    now, hour = datetime.datetime.now(datetime.timezone.utc), datetime.timedelta(hours=1)
    assert db.read("timed", as_of=now + hour).to_pylist() == [{"n": 1}]
    with pytest.raises(turntable.Refused, match="no version"):
        db.read("timed", as_of=now - hour)
