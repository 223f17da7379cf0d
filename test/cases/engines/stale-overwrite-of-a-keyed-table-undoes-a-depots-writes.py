# needs: readers
"""docs/engines.md: an overwrite from an earlier read would lose later rows, so it "gets 400 if any row that it replaces came over HTTP or from Kafka".
On a keyed table every removed row has a successor by its key, so that never happens while depots only update keys. A job reads a part, two parcels are
then delivered, and the job's overwrite puts them back to "out"."""
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    columns = [{"name": name, "type": "string", "required": name == "parcel"} for name in ("parcel", "depot", "status")]
    c.call("PUT", "/v1/tables/parcels", {"columns": columns, "key": ["parcel"]}).ok()
    for n in range(6):
        c.append("parcels", [{"parcel": f"P{n}", "depot": "leeds" if n else "york", "status": "out"}]).ok()
    read = pyiceberg(c).load_table("default.parcels").scan("depot = 'leeds'").to_arrow()
    written = ["P1", "P2"]
    for parcel in written:
        c.append("parcels", [{"parcel": parcel, "depot": "leeds", "status": "delivered"}]).ok()
    error = attempt(lambda: pyiceberg(c).load_table("default.parcels").overwrite(read, "depot = 'leeds'"))
    assert not error or "allow-over" in error, error
    delivered = [row["parcel"] for row in c.rows("parcels", "?where=status.eq.delivered")]
    expect(delivered == written, f"the overwrite landed without turntable.allow-overwrite, and of the acknowledged deliveries {written} it left {delivered}")


main(case)
