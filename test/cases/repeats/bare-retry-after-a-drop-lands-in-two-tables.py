"""P1: an acknowledged write "appears in exactly one table version"; writing.md: with a name, "send it again, to any node". Its "Late requests" admits this one.
A keyed write without a generation lands, and its answer is lost. Before the retry the table is dropped and another takes its name. The first is then
brought back. The retry may be answered as a duplicate or be refused, but the row must not be in both tables."""
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 3")
    cluster.create("scans")
    cluster.append("scans", [{"id": 1}], key="once", node=0).ok()
    cluster.call("DELETE", "/v1/tables/scans").ok()
    cluster.create("scans")
    retry = cluster.append("scans", [{"id": 1}], key="once", node=1)
    cluster.call("POST", "/v1/tables/scans/undrop", {"name": "scans_old"}).ok()
    counts = len(cluster.rows("scans_old")), len(cluster.rows("scans"))
    expect(counts == (1, 0), f"the retry got {retry.status} {retry.text}, and the old and the new table have {counts} rows")


main(case)
