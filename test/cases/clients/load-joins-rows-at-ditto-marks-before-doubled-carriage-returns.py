"""`load` stops at ditto marks ("), which would join rows into one value. It no longer does if lines end with CR CR LF, as those of a file
that has gone through Windows' text mode twice: it succeeds, and rows are missing. The controls are CR LF, and the same line ends without the marks."""
import pathlib
import tempfile

from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def load(table, end, mark, between=","):
        lines = ["id,depot,note", "1,Leeds,a", f"2,{mark},b", f"3,{mark},c", "4,York,d"]
        path = pathlib.Path(tempfile.mkdtemp()) / "scans.csv"
        path.write_bytes("".join(line.replace(",", between) + end for line in lines).encode())
        c.create(table, id="long", depot="string", note="string")
        done = c.cli("load", "--table", table, path)
        print(table, done.returncode, done.stderr.strip()[:150], c.rows(table))
        return done.returncode, [row["id"] for row in c.rows(table)]

    assert load("plain", "\r\r\n", "Leeds") == (0, [1, 2, 3, 4])
    assert load("single", "\r\n", '"')[0] != 0
    got = load("commas", "\r\r\n", '"'), load("tabs", "\r\r\n", '"', "\t")
    expect(all(status != 0 or ids == [1, 2, 3, 4] for status, ids in got), f"with commas and with tabs, load's status and the ids of 4 rows were {got}")


main(case)
