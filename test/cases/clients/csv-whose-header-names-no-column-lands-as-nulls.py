# fails: and left \[\{'parcel': None
"""writing.md: in CSV, "the first line names the columns". ?unknown=ignore and a rescue column are for fields that the table lacks.

With either, a body whose first line names no column at all is acknowledged. A file with semicolons becomes rows of nulls, with
none of its values under ?unknown=ignore. A file without a header also loses its first row, even with a rescue column."""
from harness import Cluster, expect, main

CSV = {"Content-Type": "text/csv"}


def case():
    cluster = Cluster()
    for table in "control", "ignoring", "rescuing":
        cluster.create(table, parcel="string", grams="int", extra="json")
    assert cluster.cli("rescue", "rescuing", "extra").returncode == 0
    cluster.call("POST", "/v1/tables/control/rows?unknown=ignore", "parcel,grams,volts\nP1,1200,3\n", headers=CSV).ok()
    assert [row["grams"] for row in cluster.rows("control")] == [1200]
    for table, query, body in (
        ("ignoring", "?unknown=ignore", "parcel;grams\nP1;1200\nP2;80\n"),
        ("rescuing", "", "P1,1200\nP2,80\n"),
    ):
        reply = cluster.call("POST", f"/v1/tables/{table}/rows{query}", body, headers=CSV)
        rows = cluster.rows(table)
        expect([row["grams"] for row in rows] == ([1200, 80] if reply.status == 200 else []), f"{body!r} got {reply.text}, and left {rows}")


main(case)
