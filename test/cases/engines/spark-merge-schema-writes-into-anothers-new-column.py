# needs: readers
"""docs/reference/iceberg.md: an alteration from Spark with its cache header "lands after others that have touched none of its columns ... Its new fields then get the next ids".
A stream with mergeSchema adds the column `driver`, and writes its files with the id that it has asked for. If someone has just added `customer`, that id is theirs,
so the drivers land in `customer`, and `driver` is null. The control has no other alteration."""
import json

from _engines_common import Proxy, attempt, spark
from _engines_spark import add_catalog
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    session, proxy, source = spark(c), Proxy(c.url()), c.directory / "source"
    add_catalog(session, c, "documented", "iceberg/rw", proxy.url, documented=True)
    source.mkdir()
    (source / "a.json").write_text(json.dumps({"id": 1, "driver": "Ann"}))

    def stream(table, meanwhile):
        c.create(table, id="long")
        proxy.before = meanwhile
        rows = session.readStream.schema("id long, driver string").json(str(source))
        writer = rows.writeStream.option("checkpointLocation", str(c.directory / table)).option("mergeSchema", "true").trigger(availableNow=True)
        return attempt(lambda: writer.toTable(f"documented.default.{table}").awaitTermination()), c.rows(table)

    def add_customer():
        assert c.cli("add-column", "scans", "customer:string").returncode == 0
    control = stream("control", None)
    assert control == (None, [{"id": 1, "driver": "Ann"}]), control
    error, rows = stream("scans", add_customer)
    expect(rows == ([] if error else [{"id": 1, "customer": None, "driver": "Ann"}]), f"the stream ends with the error {error}, and the table has {rows}")
    return f"{error} {rows}"


main(case)
