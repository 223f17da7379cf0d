"""docs/tables.md, "Getting rows back": after a delete that took too much, load the rows of the version before it.

In a keyed table without newest_by, that replaces the rows which those keys have got since. Nothing asks or warns, and the recipe's own check of the count passes.
`rejects --resend` refuses the same without --replace-later. With CONTROL=1 the new row has another key."""
from _user_common import CONTROL, recipe, shell
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.cli("create", "scans", "parcel:string:required", "status:string", "--key", "parcel").check_returncode()
    c.append("scans", [{"parcel": parcel, "status": "collected"} for parcel in ("P00041", "P00042", "P00043")]).ok()
    mistake = c.call("DELETE", '/v1/tables/scans/rows?where=parcel.in.["P00042","P00043"]').ok().json()
    newer = {"parcel": "P00041" if CONTROL else "P00042", "status": "delivered"}
    c.append("scans", [newer]).ok()
    assert not shell(c, recipe("after a delete").replace("912", str(mistake["version"] - 1)))
    got = c.rows("scans")
    expect(newer in got, f"{newer} was acknowledged after the delete. After the recipe the table has {got}")
    expect({"parcel": "P00043", "status": "collected"} in got, f"the other deleted row has not come back: {got}")


main(case)
