""""Save them with `turntable rejects T --records`. If they would not load as one file, the command prints them all and then fails"
(docs/reference/tables.md). "Every accepted value is read back as written" (docs/reference/values.md).

Only a write's first CSV reject holds the header, and the rest say "the same header". A delete of rejects by `record` takes that first one
alone. The rest are then printed, with exit code 0, under the header of an earlier write, and load with their values in each other's
columns. No part fails."""
import base64
import urllib.parse

from harness import Cluster, expect, main

BODIES = ["payer,payee,memo\nann,bob,rent\n", "payee,payer,memo\ncat,dan,gift\neve,fay,loan\n"]


def divert(cluster, table):
    cluster.create(table, payer="string", payee="string")
    for body in BODIES:
        reply = cluster.call("POST", f"/v1/tables/{table}/rows?bad_rows=divert", body.encode(), headers={"Content-Type": "text/csv"})
        assert reply.ok().json()["rejected"] == body.count("\n") - 1
    cluster.call("POST", f"/v1/tables/{table}/columns", {"name": "memo", "type": "string"}).ok()


def case():
    cluster = Cluster("--nodes 1")
    divert(cluster, "payments")
    saved = cluster.cli("rejects", "payments", "--records")
    assert saved.returncode != 0 and saved.stdout == "".join(BODIES), saved

    record = urllib.parse.quote(base64.b64encode(b"cat,dan,gift"))
    deleted = cluster.call("DELETE", f"/v1/tables/payments/rejects?where=record.eq.{record}")
    if deleted.status == 400:  # Refusing such a delete would keep the promise too.
        return
    assert deleted.ok().json()["rows"] == 1

    saved = cluster.cli("rejects", "payments", "--records")
    if saved.returncode == 0:
        loaded = cluster.cli("load", "-", "--table", "payments", "--as", "corrected", stdin=saved.stdout)
        assert loaded.returncode == 0, loaded
        loan = [row for row in cluster.rows("payments") if row["memo"] == "loan"]
        expect(loan == [{"payer": "fay", "payee": "eve", "memo": "loan"}],
               f"records were printed under another write's header: fay paid eve, but {saved.stdout!r} loads as {loan}")


main(case)
