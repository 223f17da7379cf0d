"""docs/reference/load.md: for "the same file again, at any time", nothing is added. A user corrects a file's first row, deletes its rows and loads it with --as,
as load advises. The usual command then doubles all its rows. The control reloads with --new."""
from _user_files import column, folder, load, loaded
from harness import Cluster, expect, main


def case():
    c, path = Cluster("--nodes 1"), folder() / "parcels.csv"

    def play(table, *flags):
        path.write_text("id,depot\n1,Leds\n2,York\n")
        loaded(c, table, path)
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.gt.0").ok()
        path.write_text("id,depot\n1,Leeds\n2,York\n")
        loaded(c, table, path, *flags)
        load(c, table, path)
        return column(c, table, "id")

    assert play("control", "--new") == [1, 2]
    ids = play("reloaded", "--as", "again")
    expect(ids == [1, 2], f"the unchanged file landed again without a question: {ids}")


main(case)
