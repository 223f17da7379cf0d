"""Engines that change a table with the columns n, lane and v, behind one interface. Each has only a token."""

import json

import pyarrow

import engines

COLUMNS = [{"name": "n", "type": "long", "required": True}, {"name": "lane", "type": "int"}, {"name": "v", "type": "long"}]
ARROW = pyarrow.schema([pyarrow.field("n", pyarrow.int64(), nullable=False), ("lane", pyarrow.int32()), ("v", pyarrow.int64())])
# Table properties.
SNAPSHOT = {f"write.{statement}.isolation-level": "snapshot" for statement in ("delete", "update", "merge")}
OVERWRITABLE = {"turntable.allow-overwrite": "true"}


def choose(node, table, properties):
    update = {"action": "set-properties", "updates": properties}
    node.call("POST", f"/iceberg/rw/v1/namespaces/default/tables/{table}", json.dumps({"updates": [update]}))


def rows_in(node, table, *where):
    """Returns the rows as Turntable's own API has them, in order and with any doubles."""
    lines = node.call("GET", f"/v1/tables/{table}/rows?" + "&".join(f"where={w}" for w in where)).splitlines()
    return sorted((r["n"], r["lane"], r["v"]) for r in json.loads(b"[" + b",".join(lines) + b"]"))


def append(node, table, rows):
    return node.append(table, "".join(json.dumps(dict(zip(ARROW.names, row))) + "\n" for row in rows))


def commits_in(node, table):
    """Returns the kind, the rows added and the rows removed of each version that an engine has made."""
    found = []
    for version in map(json.loads, node.call("GET", f"/v1/tables/{table}/versions").splitlines()):
        for write in version.get("writes") or [{"key": version.get("key", ""), "rows": 0}]:
            if "iceberg/" in write["key"]:
                found.append((version["kind"], write["rows"], version.get("removed", 0)))
    return found


class SQL:
    def insert(self, table, rows):
        self.run(f"INSERT INTO {self.name(table)} VALUES {', '.join(map(str, rows))}")

    def delete(self, table, where):
        self.run(f"DELETE FROM {self.name(table)} WHERE {where}")

    def update(self, table, where, by):
        self.run(f"UPDATE {self.name(table)} SET v = v + {by} WHERE {where}")

    def merge(self, table, rows):
        self.run(f"""MERGE INTO {self.name(table)} t USING (SELECT * FROM (VALUES {', '.join(map(str, rows))}) AS s(n, lane, v)) s ON t.n = s.n
                     WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT (n, lane, v) VALUES (s.n, s.lane, s.v)""")

    def select(self, table, where="true"):
        return sorted(map(tuple, self.run(f"SELECT n, lane, v FROM {self.name(table)} WHERE {where}")))


class DuckDB(SQL):
    def __init__(self, cluster, url, right="admin"):
        self.db = engines.DuckDB(cluster.token_only(right), url, "iceberg/rw").db

    def name(self, table):
        return f"turntable.default.{table}"

    def run(self, sql):
        return self.db.execute(sql).fetchall()


class Spark(SQL):
    def __init__(self, cluster, url, right="admin", cached=False, tells=False):
        engine = engines.Spark(cluster.token_only(right), url, "iceberg/rw", cached, tells)
        self.spark, self.catalog = engine.spark, engine.catalog

    def name(self, table):
        return f"{self.catalog}.default.{table}"

    def run(self, sql):
        return self.spark.sql(sql).collect()

    def load(self, table):
        """Returns the table as Iceberg's Java API has it, which keeps one pin for good."""
        return self.spark._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(self.spark._jsparkSession, self.name(table))


class PyIceberg:
    def __init__(self, cluster, url, right="admin"):
        self.catalog = engines.PyIceberg(cluster.token_only(right), url, "iceberg/rw").catalog

    def load(self, table):
        return self.catalog.load_table(f"default.{table}")

    @staticmethod
    def arrow(rows):
        return pyarrow.Table.from_pylist([dict(zip(ARROW.names, row)) for row in rows], ARROW)

    @staticmethod
    def scan(loaded, where):
        return sorted((r["n"], r["lane"], r["v"]) for r in loaded.scan(where).to_arrow().to_pylist())

    def insert(self, table, rows):
        self.load(table).append(self.arrow(rows))

    def delete(self, table, where):
        self.load(table).delete(where)

    def update(self, table, where, by):
        loaded = self.load(table)
        loaded.overwrite(self.arrow([(n, lane, v + by) for n, lane, v in self.scan(loaded, where)]), where)

    def merge(self, table, rows):
        self.load(table).upsert(self.arrow(rows), ["n"])

    def select(self, table, where="true"):
        return self.scan(self.load(table), where)


ALL = [PyIceberg, DuckDB, Spark]


def updatable_by(kind):
    """Returns the properties with which an engine may update depots' rows. PyIceberg updates by overwriting."""
    return OVERWRITABLE if kind is PyIceberg else {}
