"""docs/writing.md: `--resend` changes no value. An earlier release's load diverted 1.200 as it was, even with --decimal-comma, and a reject keeps no flags.
If no value of the column shows what the point means, the command must ask."""
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("trips", parcel="string")
    c.call("POST", "/v1/tables/trips/rows?bad_rows=divert", "parcel,metres\nP1,1.200\nP2,3.050\n", headers={"Content-Type": "text/csv"}).ok()
    assert c.cli("add-column", "trips", "metres:double").returncode == 0
    done = c.cli("rejects", "trips", "--resend")
    expect(done.returncode and "--decimal-point" in done.stderr and not c.rows("trips"), f"1.200 and 3.050 became {c.rows('trips')}: {done.stderr}")
    assert c.cli("rejects", "trips", "--resend", "--decimal-point").returncode == 0
    expect([row["metres"] for row in c.rows("trips")] == [1.2, 3.05], f"with --decimal-point they became {c.rows('trips')}")


main(case)
