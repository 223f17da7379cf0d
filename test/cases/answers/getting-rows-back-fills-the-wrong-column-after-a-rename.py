"""docs/tables.md, "Getting rows back". An earlier version is read under the names that its columns had then, and the page loads that file into the table as it is now.
Too much is deleted. Before anyone notices, `charge`, in pence, is renamed to `charge_pence`, and a new `charge` in pounds is added, since a type can't be changed.
The page's commands then put 450 pence into the new column as 450.00 pounds, and leave the old one null. They may bring the row back as it was, or fail and add nothing.
In the control the new column has a new name."""
from _user_common import CONTROL, recipe, run, shell
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans", parcel="string", charge="int")
    good = c.append("scans", [{"parcel": "P00042", "charge": 450}]).ok().json()["version"]
    run(c, "delete", "scans", "--where", "parcel=P00042", "--yes")
    run(c, "rename-column", "scans", "charge", "charge_pence")
    pounds = "charge_pounds" if CONTROL else "charge"
    run(c, "add-column", "scans", f"{pounds}:decimal(9,2)")
    complaints = shell(c, recipe("after a delete").replace("912", str(good)))
    rows = c.rows("scans")
    expect(rows == [{"parcel": "P00042", "charge_pence": 450, pounds: None}] or "renamed" in complaints and not rows, f"the row had 450 pence, and has come back as {rows}")


main(case)
