# needs: readers
"""docs/tables.md: the nodes fill `_turntable_writer` and `_turntable_arrived`, and discard whatever a writer sends for a filled column.
Each door sends forged values, through a node that knew the table before it had those columns. The columns then meet a key, alterations, deletes and retention."""
import base64
import datetime
import io
import json

import pyarrow
from _ingest_kafka import Connection, batch
from harness import Cluster, expect, main, wait_until

TYPES = {"_turntable_writer": "string", "_turntable_arrived": "timestamptz", "_turntable_value": "binary", "_turntable_error": "string"}
FORGED = {"_turntable_writer": "boss", "_turntable_arrived": "2001-01-01T00:00:00Z", "_turntable_value": "Zm9yZ2Vk", "_turntable_error": "forged"}
ODD = {name: [{"of": "no type"}] for name in TYPES}


def now():
    return datetime.datetime.now(datetime.timezone.utc)


def arrow(row):
    rows, out = pyarrow.Table.from_pylist([row]), io.BytesIO()
    with pyarrow.ipc.new_stream(out, rows.schema) as stream:
        stream.write_table(rows)
    return out.getvalue()


def csv(row):
    return ",".join(row) + "\n" + ",".join(map(str, row.values())) + "\n"


def every_door(c):
    c.create("scans", id="long")
    c.append("scans", [{"id": 0}], node=1).ok()
    for name, kind in TYPES.items():
        c.cli("add-column", "scans", f"{name}:{kind}").check_returncode()
    c.cli("add-column", "scans", "_turntable_writer:string").check_returncode()
    token, began = c.new_token("york", "append"), now()
    bodies = [("application/x-ndjson", [{"id": 1}, {"id": 2} | FORGED, {"id": 3} | ODD, ODD | {"id": 4}]), ("application/json", {"id": 5} | FORGED),
              ("text/csv", csv(FORGED | {"id": 6})), ("application/vnd.apache.arrow.stream", arrow({"id": 7} | FORGED)), ("application/vnd.apache.arrow.stream", arrow({"id": 8}))]
    for n, (kind, body) in enumerate(bodies):
        for repeats in False, True:
            assert c.append("scans", body, f"k{n}", {"Content-Type": kind}, node=1, token=token).ok().json()["duplicate"] == repeats
    c.call("POST", "/v1/writes", [{"_turntable_write": {"table": "scans"}}, {"id": 9} | FORGED], token=token).ok()
    for name, text, *flags in ("a.csv", csv({"id": 10} | FORGED)), ("b.json", json.dumps({"id": 11} | FORGED)), ("c.csv", "12\n", "--no-header"):
        (path := c.directory / name).write_text(text)
        done = c.cli("load", path, "--table", "scans", "--url", c.url(), "--token", token, *flags)
        assert done.returncode == 0, done.stderr
    records = [{"id": 13} | FORGED, {"id": "fourteen"}]
    assert Connection(c, 1).deliver("scans", batch(records)) == 0
    first, *rows = c.rows("scans")
    expect(first == {"id": 0} | dict.fromkeys(TYPES), f"the row from before the columns is {first}")
    expect(all(began <= datetime.datetime.fromisoformat(row.pop("_turntable_arrived")) <= now() for row in rows), "a row has not arrived during its write")
    expect('"id"' in rows[-1].pop("_turntable_error"), "the record that does not fit has no error that names its column")
    sent = [base64.b64encode(json.dumps(record).encode()).decode() for record in records]
    wanted = [{"id": n, "_turntable_writer": "york", "_turntable_value": None, "_turntable_error": None} for n in range(1, 13)]
    wanted += [{"id": 13, "_turntable_writer": "first", "_turntable_value": sent[0], "_turntable_error": None}, {"id": None, "_turntable_writer": "first", "_turntable_value": sent[1]}]
    expect(rows == wanted, f"the rows are {rows}")


def read_and_loaded(c):
    for name, kind in ("csv", "text/csv"), ("json", "application/x-ndjson"):
        (path := c.directory / f"read.{name}").write_text(c.call("GET", "/v1/tables/scans/rows", headers={"Accept": kind}).ok().text)
        done = c.cli("load", path, "--table", name)
        expect(done.returncode == 0 and "fill _turntable_writer" in done.stderr, f"a load of what was read says: {done.stderr}")
        copied = [(row["id"], row["_turntable_writer"], row["_turntable_value"]) for row in c.rows(name)]
        expect(copied == [(n, "first", None) for n in [*range(14), None]], f"the copy has {copied}")


def keyed(c):
    c.cli("create", "states", "id:long:required", "state:string", "--key", "id", "--provenance").check_returncode()
    after = c.append("states", [{"id": 1, "state": "out"}, {"id": 2, "state": "out"}]).ok().json()["version"]
    c.append("states", [{"id": 1, "state": "in", "_turntable_deleted": True, "_turntable_writer": "boss"}], token=c.new_token("leeds", "append")).ok()
    changes = [(row["id"], row["state"], bool(row["_turntable_arrived"])) for row in c.rows("states", f"?after={after}&where=_turntable_writer.eq.leeds")]
    expect(changes == [(1, None, True)], f"the removals of that writer are {changes}")
    expect([(row["id"], row["_turntable_writer"]) for row in c.rows("states")] == [(2, "first")], f"the table has {c.rows('states')}")


def refusals(c):
    c.cli("create", "strict", "id:long:required").check_returncode()
    c.create("dated", at="timestamptz")
    c.cli("retain", "dated", "--column", "at", "--keep", "1d", "--yes").check_returncode()
    for words in ("create t _turntable_writer:long", "create t _turntable_writer:string:required --key _turntable_writer", "create t _Turntable_writer:string",
                  "create t _turntable_arrived:timestamptz:ms", "create t id:long:required _turntable_value:binary", "create t _turntable_other:string",
                  "add-column strict _turntable_value:binary", "add-column states _turntable_error:string", "add-column strict _turntable_writer:binary",
                  "rename-column scans _turntable_writer writer", "rename-column strict id _turntable_writer", "add-column dated _turntable_value:binary"):
        done = c.cli(*words.split())
        expect(done.returncode == 1 and "_turntable" in done.stderr.lower(), f"{words} has exited with {done.returncode}: {done.stderr}")


def retention(c):
    """A row with a null time stays, as in any table. One that does not fit goes by its arrival."""
    c.create("events", at="timestamptz", **TYPES)
    assert Connection(c).deliver("events", batch([{"at": "2001-01-01T00:00:00Z"}, {"at": "2999-01-01T00:00:00Z"}, {"at": None}, {"at": "soon"}])) == 0
    c.cli("retain", "events", "--column", "at", "--keep", "1s", "--yes").check_returncode()
    left = lambda: [(row["at"], row["_turntable_error"]) for row in c.rows("events")]
    expect(wait_until(lambda: left() == [("2999-01-01T00:00:00.000000Z", None), (None, None)], 90), f"the rule has left {left()}")
    c.cli("retain", "events", "--column", "_turntable_arrived", "--keep", "1s", "--yes").check_returncode()
    expect(wait_until(lambda: not left(), 90), f"the rule by arrival has left {left()}")


def copies(c):
    """A record's bytes have its columns' values too, and an unfit row has them nowhere else."""
    for table, filled in ("told", TYPES), ("untold", {"_turntable_value": "binary"}):
        c.create(table, id="long", name="string", **filled)
        assert Connection(c).deliver(table, batch([{"id": 1, "name": "Ann"}, {"id": 2, "name": "Bo"}, {"id": "one", "name": "Ann"}])) == 0
        erasing = f"/v1/tables/{table}/rows?where=name.eq.Ann", f"/v1/tables/{table}/columns/name"
        for path in erasing:
            expect("copies_remain" in (reply := c.call("DELETE", path)).text and len(c.rows(table)) == 3, f"{path} has got {reply}")
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.2&keep_copies=true").ok()
        c.call("DELETE", f"/v1/tables/{table}/rows?where={'_turntable_error.is_not.null' if table == 'told' else 'id.is.null'}").ok()
        assert c.append(table, [{"id": 3}]).ok() and c.call("DELETE", erasing[0]).ok().json()["rows"] == 1
        for column in filled:
            c.call("DELETE", f"/v1/tables/{table}/columns/{column}").ok()
        c.call("DELETE", erasing[1]).ok()
        expect(c.rows(table) == [{"id": 3}], f"{table} has {c.rows(table)}")


def case():
    c = Cluster("--nodes 2", epoch_length="250ms")
    for part in every_door, read_and_loaded, keyed, refusals, copies, retention:
        part(c)


main(case)
