# needs: readers
# fails: making s.g optional was acknowledged, and a row without it gets 400
"""docs/tables.md: once an alteration is acknowledged, every node applies it. PyIceberg makes a required field of an optional struct optional.
That succeeds and changes nothing, so rows without the field are still refused. In a required struct it is refused, which is the control."""
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main


def relax(cluster, table, required):
    cluster.call("PUT", f"/v1/tables/{table}", {"columns": [{"name": "s", "type": "struct<g:long not null,h:long>", "required": required}]}).ok()
    error = attempt(lambda: pyiceberg(cluster).load_table(f"default.{table}").update_schema().make_column_optional("s.g").commit())
    return error, cluster.append(table, [{"s": {"h": 1}}]).status


def case():
    cluster = Cluster("--nodes 1")
    error, status = relax(cluster, "control", True)
    assert error or status == 200
    error, status = relax(cluster, "scans", False)
    expect(error or status == 200, f"making s.g optional was acknowledged, and a row without it gets {status}")


main(case)
