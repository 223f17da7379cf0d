"""docs/reference/load.md: with --same-file, "as many rows as it had are passed over, and any further ones land". A user deletes a growing file's rows and loads
it again with --as, as load advises. It grows again, and load stops and advises --same-file. That goes by the load before the one with --as, and so doubles
the rows in between. The control reloads with --new."""
from _user_files import column, folder, load, loaded
from harness import Cluster, expect, main


def case():
    c, path = Cluster("--nodes 1"), folder() / "parcels.csv"

    def with_rows(count):
        path.write_text("id,depot\n" + "".join(f"{n + 1},York\n" for n in range(count)))
        return path

    def play(table, *flags):
        loaded(c, table, with_rows(2))
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.gt.0").ok()
        loaded(c, table, with_rows(3), *flags)
        assert load(c, table, with_rows(4))[0]
        load(c, table, path, "--same-file")
        return column(c, table, "id")

    assert play("control", "--new") == [1, 2, 3, 4]
    ids = play("reloaded", "--as", "again")
    expect(ids in ([1, 2, 3], [1, 2, 3, 4]), f"--same-file, as advised, has doubled a row: {ids}")


main(case)
