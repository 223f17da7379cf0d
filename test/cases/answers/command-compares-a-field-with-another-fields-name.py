# fails: in SQL the filter matches 1 row of 10, but the command exited with
"""R3. "The command refuses what SQL would read in another way" (docs/reading.md). It refuses `--where a!=b` if b is a column, but not if b is a
struct's field. `delete --where 'billing.zip!=shipping.zip'` then compares with the text "shipping.zip", and removes every row."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("flat", id="long", billing_zip="string", shipping_zip="string")
    c.append("flat", [{"id": n, "billing_zip": "10115", "shipping_zip": "10115" if n else "80331"} for n in range(10)]).ok()
    control = c.cli("delete", "flat", "--where", "billing_zip!=shipping_zip", "--yes")
    assert control.returncode != 0 and len(c.rows("flat")) == 10, control

    c.create("orders", id="long", billing="struct<zip:string>", shipping="struct<zip:string>")
    c.append("orders", [{"id": n, "billing": {"zip": "10115"}, "shipping": {"zip": "10115" if n else "80331"}} for n in range(10)]).ok()
    done = c.cli("delete", "orders", "--where", "billing.zip!=shipping.zip", "--yes")
    left = len(c.rows("orders"))
    expect(left == (10 if done.returncode else 9), f"in SQL the filter matches 1 row of 10, but the command exited with {done.returncode} and left {left}: {done.stdout}")


main(case)
