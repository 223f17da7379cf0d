"""Data leaves only when a user asks for that, and a delete of rows or the drop of a column names no reject and no other column.
A user gives a new column the wrong type, drops it, and deletes a row whose correction has become a reject. After erasure has dealt with both,
the column is added with the right type. The rescued value and the rejects must still be there, to fill it. Short epochs only compress time."""
from _durability_parts import keys
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    c.create("t", id="long", name="string", extra="json")
    c.call("PATCH", "/v1/tables/t", {"rescue": "extra"}).ok()
    c.append("t", [{"id": 1, "name": "Ann", "phone": "+44 1"}]).ok()
    c.call("POST", "/v1/tables/t/columns", {"name": "phone", "type": "long"}).ok()
    rows = [{"id": 2, "name": "Bob", "phone": 2}, {"id": 2, "name": "Bob", "phone": "+44 2"}, {"id": 3, "name": "Cy", "phone": "+44 3"}]
    c.call("POST", "/v1/tables/t/rows?bad_rows=divert", rows).ok()
    c.call("DELETE", "/v1/tables/t/columns/phone?keep_copies=true").ok()
    version = c.call("DELETE", "/v1/tables/t/rows?where=name.eq.Bob&keep_copies=true").ok().json()["version"]
    assert wait_until(lambda: c.call("GET", f"/v1/tables/t/rows?version={version - 1}").status == 410, 120)
    assert wait_until(lambda: len(keys(c, "tables/1/manifests/")) == 1, 120)
    c.call("POST", "/v1/tables/t/columns", {"name": "phone", "type": "string"}).ok()
    resent = c.cli("rejects", "t", "--resend")
    phones = [row["phone"] or (row["extra"] or {}).get("phone") for row in c.rows("t")]
    expect(phones == ["+44 1", "+44 2", "+44 3"], f"of three acknowledged phone numbers that no one has deleted, {phones} are left. {resent.stderr}")


main(case)
