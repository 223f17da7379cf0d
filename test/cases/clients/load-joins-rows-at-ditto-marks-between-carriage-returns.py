"""docs/reference/load.md: `load` "accepts any line ends", and stops "at quotes that would join whole rows into one value, if they are ditto marks or tabs separate the fields".
It succeeds with 2 of 4 rows if the lines end with a carriage return alone, or if a space follows each separator. The control ends its lines with line feeds."""
import pathlib
import tempfile

from harness import Cluster, expect, main

DITTOS, INCHES = 'id,depot\n1,"\n2,Leeds\n3,"\n4,York\n', 'id\tpart\n1\t"long\n2\tbolt\n3\t12"\n4\tnut\n'
FILES = {"control": DITTOS, "returns": DITTOS.replace("\n", "\r"), "tabs_and_returns": INCHES.replace("\n", "\r"), "spaces": DITTOS.replace(",", ", ")}


def case():
    c, joined = Cluster("--nodes 1"), []
    for table, text in FILES.items():
        path = pathlib.Path(tempfile.mkdtemp(), f"{table}.txt")
        path.write_bytes(text.encode())
        if c.cli("load", path, "--table", table).returncode == 0 and len(c.rows(table)) != 4:
            joined.append(table)
    assert "control" not in joined
    expect(not joined, f"load succeeded, and joined rows of these files: {joined}")


main(case)
