# needs: readers
"""docs/engines.md: a query "never gets a wrong answer". The data files of 143dcc3b call a field of an optional struct required,
so PyIceberg is given copies. Once the field has been made optional it gets those files again, and IS NULL misses the rows that have no struct."""
from _engines_common import ids, pyiceberg
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until


def case():
    build("143dcc3b")
    c = Cluster("--nodes 1", epoch_length="1s")
    c.create("scans", id="long", weight="struct<grams:long not null>")
    c.append("scans", [{"id": 1, "weight": {"grams": 1}}, {"id": 2}, {"id": 3, "weight": {"grams": 500}}]).ok()
    assert wait_until(lambda: any(version["kind"] == "checkpoint" for version in c.versions("scans")), 90, 0.5), "no checkpoint"
    assert migrate(c)
    c.call("POST", "/v1/cluster/finish-upgrade").ok()
    c.call("PATCH", "/v1/tables/scans/columns/weight", {"type": "struct<grams:long>"}).ok()
    loaded = pyiceberg(c).load_table("default.scans")
    nulls = loaded.scan("weight.grams IS NULL").to_arrow()["id"].to_pylist()
    loaded.delete("weight.grams < 100")
    expect((nulls, ids(c, "scans")) == ([2], [2, 3]), f"row 2 has no weight. IS NULL found {nulls}, and a delete of weight.grams < 100 left {ids(c, 'scans')}")


main(case)
