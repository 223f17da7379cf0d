# fails: after erasure, the history confirms a guess
"""docs/tables.md: erasure takes the values of removed rows "out of every object in the store". `load` names a file's writes
and notes by hashes of its name and first rows, and those names stay. So a load of the right guess gets the same name."""
from harness import Cluster, expect, main, wait_until

PHONE = "+44 7700 900417"


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")

    def load(table, phone):
        c.create(table, phone="string")
        file = c.directory / table / "calls.csv"
        file.parent.mkdir()
        file.write_text(f"phone\n{phone}\n")
        c.cli("load", "--table", table, file).check_returncode()

    def name_in(table):
        return c.versions(table)[0]["writes"][0]["key"]

    load("calls", PHONE)
    version = c.call("DELETE", "/v1/tables/calls/rows?where=phone.is_not.null").ok().json()["version"]
    assert wait_until(lambda: c.call("GET", f"/v1/tables/calls/rows?version={version - 1}").status == 410, 120, 0.5)
    load("wrong", "+44 7700 900416")
    load("right", PHONE)
    expect((name_in("right") == name_in("calls")) == (name_in("wrong") == name_in("calls")), "after erasure, the history confirms a guess at the row")


main(case)
