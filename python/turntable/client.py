"""The calls."""

import base64
import dataclasses
import datetime
import hashlib
import json
import pathlib
import uuid
from urllib.parse import quote, urlencode

import pyarrow as pa

from . import frames
from .encode import ARROW, NDJSON, as_json, as_ndjson
from .errors import OutcomeUnknown, PartlyWritten, Refused, Unavailable
from .nodes import Nodes


@dataclasses.dataclass(frozen=True)
class Receipt:
    """Says that a write is durable, and readable on every node."""

    table: str
    version: int
    rows: int
    duplicate: bool  # an earlier attempt had landed already, in this version
    rejected: int = 0  # the bad rows that divert has kept as rejects, which are not among rows


class Client:
    """A cluster, reached through any of the given nodes. Threads may share one."""

    def __init__(self, urls, token, *, try_timeout=10.0, retry_for=60.0, ca_file=None):
        """A node may be silent for try_timeout seconds, and a call keeps trying for retry_for."""
        self._nodes = Nodes([urls] if isinstance(urls, str) else list(urls), token, try_timeout, retry_for, ca_file)

    @classmethod
    def local(cls, directory="turntable-data", **options):
        """Connects to the cluster that `turntable up --dir directory` is running."""
        cluster = json.loads((pathlib.Path(directory) / "cluster.json").read_text())
        return cls([p["url"] for p in cluster["processes"] if p["role"] == "node"], cluster["token"], **options)

    def close(self):
        self._nodes.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def create_table(self, table, columns, required=()):
        """Creates a table from {name: type}, a frame or a pyarrow.Schema, unless it is there already with these columns.

        Of a frame it takes the columns only. Use append for the rows.
        """
        columns = frames.columns_of(columns)
        if unknown := set(required) - set(columns):
            raise ValueError(f"required names what is not among the columns: {sorted(unknown)}")
        listed = [{"name": name, "type": kind, "required": name in required} for name, kind in columns.items()]
        return self._json("PUT", _path(table), {"columns": listed})

    def add_column(self, table, name, kind):
        """Adds an optional column, unless it is there already with this type."""
        return self._json("POST", _path(table) + "/columns", {"name": name, "type": kind})

    def drop_table(self, table):
        """Drops a table. undrop_table can bring it back until it has been erased."""
        self._alter("DELETE", table, "")

    def dropped_tables(self):
        """Describes the dropped tables that can still be brought back."""
        return self._json("GET", "/v1/tables?dropped=true")["tables"]

    def undrop_table(self, table, name=None):
        """Brings back the table that was last dropped under a name, under that name or another."""
        return self._json("POST", _path(table) + "/undrop", {"name": name or table})

    def rename_table(self, table, name):
        """Renames a table, with its rows, history and dedup index."""
        return self._alter("PATCH", table, "", {"name": name}).json()

    def rename_column(self, table, column, name):
        """Renames a column. Writes may go on using the old name, until another column takes it."""
        return self._alter("PATCH", table, _column_path(column), {"name": name}).json()

    def widen_column(self, table, column, kind):
        """Makes an int a long, a float a double, or gives a decimal more digits."""
        return self._alter("PATCH", table, _column_path(column), {"type": kind}).json()

    def set_rescue(self, table, column):
        """Makes an optional json column take each row's fields that are no column. None turns that off."""
        return self._alter("PATCH", table, "", {"rescue": column}).json()

    def drop_column(self, table, column):
        """Drops a column from every version. It can't be undone."""
        self._alter("DELETE", table, _column_path(column))

    def describe(self, table):
        """Returns the table's name, columns, version and number of rows."""
        return self._json("GET", _path(table))

    def tables(self):
        """Returns the names of the tables that the token may read."""
        return [table["name"] for table in self._json("GET", "/v1/tables")["tables"]]

    def append(self, table, rows, *, key=None, producer=None, sequence=None, in_pieces=False, divert=False):
        """Writes rows, all or none, and returns a Receipt once they are durable.

        rows is dicts, or a frame of pandas, Polars or Arrow. Leave the name out unless the
        write must survive a restart of your own process. Then give a key, which is
        remembered for 15 minutes, or a producer and a sequence from 1, remembered for ever.

        A frame that is too large for one write goes as several, which land once each and in
        order, but not together. The Receipt then has all their rows, and the last one's version.
        in_pieces does that for a frame of any size. An error's name has it, in case a correction
        makes the frame small enough for one write.

        divert keeps each bad row as a reject, and lets the others land. A frame then goes as dicts,
        in one write, and may have no nested values and nothing for a json column.
        """
        given = {"key": key, "producer": producer, "sequence": sequence}
        name = {part: value for part, value in given.items() if value is not None} or {"key": uuid.uuid4().hex}
        frame = frames.as_table(rows)
        if frame is None or divert:
            body = as_ndjson(rows if frame is None else self._as_dicts(table, frame))
            return self._write(table, NDJSON, body, name, "?bad_rows=divert" if divert else "")
        if not (in_pieces and frame.num_rows) and (body := frames.as_one_body(frame)):
            return self._write(table, ARROW, body, name)
        return self._write_pieces(table, frame, name)

    def _as_dicts(self, table, frame):
        # As dicts, a frame's JSON text would land as a string, and its objects would have each other's fields.
        shape = self._json("OPTIONS", _path(table) + "/rows")
        types = {column["name"]: column["type"] for column in shape["columns"]}
        for field in frame.schema:
            if field.type.num_fields or types.get(shape.get("earlier_names", {}).get(field.name, field.name)) == "json":
                raise ValueError(f"divert cannot keep the values of the frame's column {field.name!r} as they are: give dicts")
        return frame.to_pylist()

    def _write_pieces(self, table, frame, name):
        # They are numbered and not keyed, since a key might be forgotten before the last one is sent.
        spelt = json.dumps({part: str(value) for part, value in name.items()}, sort_keys=True)
        series, duplicate = "frame-" + hashlib.sha256(spelt.encode()).hexdigest()[:32], True
        name = {**name, "in_pieces": True}
        for sequence, (landed, body) in enumerate(frames.pieces(frame), 1):
            try:
                receipt = self._write(table, ARROW, body, {"series": series, "sequence": sequence})
            except (OutcomeUnknown, Unavailable, Refused) as error:
                if not landed and not isinstance(error, OutcomeUnknown):
                    raise
                if isinstance(error, Refused):
                    raise PartlyWritten(name, landed, error) from error
                raise OutcomeUnknown(name, f"its first {landed} rows have landed, and then: {error}") from error
            duplicate = duplicate and receipt.duplicate
        return Receipt(receipt.table, receipt.version, frame.num_rows, duplicate)

    def _write(self, table, content_type, body, name, query=""):
        headers = {_NAME_HEADERS[part]: str(value) for part, value in name.items()}
        headers["Content-Type"] = content_type
        answer = self._nodes.request("POST", _path(table) + "/rows" + query, headers, body, name).json()
        return Receipt(answer["table"], answer["version"], answer["rows"], answer["duplicate"], answer.get("rejected", 0))

    def rejects(self, table, *, where=(), after=None, limit=None):
        """Returns a dict for each reject, oldest first. Its record is the bytes as sent, or None for a Kafka tombstone."""
        query = {k: v for k, v in {"where": where, "after": after, "limit": limit}.items() if v is not None}
        lines = self._nodes.request("GET", f"{_path(table)}/rejects?{urlencode(query, doseq=True)}").data.splitlines()
        return [r if r["record"] is None else {**r, "record": base64.b64decode(r["record"])} for r in map(json.loads, lines)]

    def last_sequence(self, table, producer):
        """Returns the highest of a producer's sequence numbers that has landed, or 0. Lower ones may be missing."""
        return self._json("GET", f"{_path(table)}/producers/{_segment(producer)}")["last_sequence"]

    def read(self, table, *, where=(), columns=None, version=None, after=None, limit=None):
        """Returns a pyarrow.Table, with the version read under b"turntable.version" in its schema's metadata.

        where is filters such as "depot.eq.harrowgate", "note.is.null" or "parcel.in." + json.dumps(parcels), all of which must hold.
        """
        query = {"where": where, "columns": columns and ",".join(columns), "version": version, "after": after, "limit": limit}
        encoded = urlencode({k: v for k, v in query.items() if v is not None}, doseq=True)
        response = self._nodes.request("GET", f"{_path(table)}/rows?{encoded}", {"Accept": ARROW})
        rows = pa.ipc.open_stream(response.data).read_all()
        return rows.replace_schema_metadata({"turntable.version": response.headers["Turntable-Version"]})

    def generation(self, table):
        """Returns a text that changes when the table is replaced or renamed, or a column is renamed, widened or dropped."""
        return self._nodes.request("GET", _path(table)).headers["Turntable-Generation"]

    def _alter(self, method, table, path, value=None):
        # With the generation, a retry can't hit a table or a column that has taken the name since.
        headers = {"Content-Type": "application/json", "Turntable-Generation": self.generation(table)}
        return self._nodes.request(method, _path(table) + path, headers, None if value is None else as_json(value))

    def create_token(self, name, right="read", *, tables=None, producer=None, expires_at=None):
        """Makes a token and returns its secret, which cannot be had again.

        right is "read", "append" (rows, and nothing else), "write" (both) or "admin". A token with
        a producer can use no other producer's sequence numbers or keys. From expires_at on it is
        as if revoked: that is a datetime with a zone, or a timedelta from now.
        """
        if isinstance(expires_at, datetime.timedelta):
            expires_at += datetime.datetime.now(datetime.timezone.utc)
        token = {"name": name, "right": right, "tables": tables, "producer": producer, "expires_at": expires_at}
        return self._json("POST", "/v1/tokens", {k: v for k, v in token.items() if v is not None})["token"]

    def tokens(self):
        """Returns a dict for each token, oldest first, without its secret."""
        return self._json("GET", "/v1/tokens")["tokens"]

    def revoke_token(self, name):
        """Ends a token on every node within five seconds."""
        self._json("DELETE", "/v1/tokens/" + quote(name, safe=""))

    def delete(self, table, where, *, key=None, generation=None, rejects=False):
        """Removes the rows that match all the filters in where, and returns a Receipt that counts them.

        It applies to the table of that generation, by default the present one, and never to one that
        takes the name later. If you save a key for a later repeat, save generation(table) with it.
        With rejects it removes those instead of rows, by version, token and received_at.
        """
        name = {"key": key or uuid.uuid4().hex, "generation": generation or self.generation(table)}
        headers = {"Idempotency-Key": name["key"], "Turntable-Generation": name["generation"]}
        path = f"{_path(table)}/{'rejects' if rejects else 'rows'}?{urlencode({'where': where}, doseq=True)}"
        answer = self._nodes.request("DELETE", path, headers, None, name).json()
        return Receipt(answer["table"], answer["version"], answer["rows"], answer["duplicate"])

    def set_retention(self, table, column, keep=None):
        """Makes rows leave once their time in column is older than keep, a timedelta or a text such as "90d".

        A column of None turns that off.
        """
        return self._alter("PATCH", table, "", {"retention": column and {"column": column, "keep": keep}}).json()

    def _json(self, method, path, value=None):
        body = None if value is None else as_json(value)
        return self._nodes.request(method, path, {"Content-Type": "application/json"}, body).json()


_NAME_HEADERS = {"key": "Idempotency-Key", "producer": "Turntable-Producer", "series": "Turntable-Series", "sequence": "Turntable-Sequence"}


def _path(table):
    return "/v1/tables/" + quote(table, safe="")


def _column_path(column):
    return "/columns/" + _segment(column)


def _segment(name):
    return quote(name, safe="").replace(".", "%2E")  # it may be ".."
