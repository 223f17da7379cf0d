"""docs/reference/load.md: for "that path with other contents, after its load has finished", load stops until it is given --new or --same-file.
A user deletes a file's rows and loads it again with --as, as load advises. That replaces the path's note with one that plain loads ignore.
So once the file's first row has been corrected, the usual command doubles all its rows. The control leaves out the load with --as."""
import pathlib
import tempfile

from harness import Cluster, expect, main


def case():
    c, path = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp(), "parcels.csv")

    def play(table, reloads):
        path.write_text("id,depot\n1,Leds\n2,York\n")
        assert c.cli("load", "--table", table, path).returncode == 0
        if reloads:
            c.call("DELETE", f"/v1/tables/{table}/rows?where=id.gt.0").ok()
            assert c.cli("load", "--table", table, "--as", "again", path).returncode == 0
        path.write_text("id,depot\n1,Leeds\n2,York\n")
        c.cli("load", "--table", table, path)
        return [row["id"] for row in c.rows(table)]

    assert play("control", reloads=False) == [1, 2]
    ids = play("reloaded", reloads=True)
    expect(ids == [1, 2], f"the corrected file landed again without a question: {ids}")


main(case)
