# needs: readers
"""docs/reference/iceberg.md says that only the metadata tables "that open every snapshot" fail.

Spark's `manifests` fails with a NullPointerException once a table has a second snapshot. The control is the same query before that."""
from _engines_common import spark
from harness import Cluster, expect, main
from py4j.protocol import Py4JJavaError


def case():
    cluster = Cluster("--nodes 1")
    session = spark(cluster, "iceberg")
    cluster.create("scans")
    cluster.append("scans", [{"id": 1}]).ok()
    assert len(session.table("tt.default.scans.manifests").collect()) == 1
    cluster.append("scans", [{"id": 2}]).ok()
    try:
        assert sum(row.added_data_files_count for row in session.table("tt.default.scans.manifests").collect()) > 0
        cluster.append("scans", [{"id": 3}, {"id": 4}]).ok()
        cluster.call("DELETE", "/v1/tables/scans/rows?where=id.eq.3").ok()
        assert {row.content for row in session.table("tt.default.scans.manifests").collect()} == {0, 1}
    except Py4JJavaError as error:
        expect(False, f"Spark's table of manifests fails: {str(error)[:700]}")


main(case)
