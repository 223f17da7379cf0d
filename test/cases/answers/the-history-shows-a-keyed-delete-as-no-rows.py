"""`turntable history` shows by how many rows each version has changed a table. It added a keyed delete's tombstones to that, and so showed 0."""
from _copies import keyed
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "t")
    c.append("t", [{"id": n} for n in range(5)]).ok()
    c.call("DELETE", "/v1/tables/t/rows?where=id.lt.3").ok()
    shown = [line.split()[-1] for line in c.cli("history", "t").stdout.splitlines() if "delete" in line]
    expect(shown == ["-3"], f"a delete of 3 keys is shown with the rows {shown}")


main(case)
