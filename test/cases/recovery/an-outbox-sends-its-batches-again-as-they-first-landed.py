# needs: python
"""docs/offline.md: after a lost region, each batch that the outbox has kept is a duplicate, or lands as it first did, or is refused.

The program is the page's own. The mirror lacks a widened column, and the batch that needed it."""
import importlib
import pathlib
import re
import sys

import turntable
from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main


def case() -> None:
    (program,) = re.findall(r"^```python\n(.*?)^```$", pathlib.Path("docs/offline.md").read_text(), re.MULTILINE | re.DOTALL)
    c = Cluster("--nodes 1")
    copy, db = add_part(c, "copy", "store", 9100), turntable.Client(c.url(), c.token)
    (c.directory / "outbox.py").write_text(program.replace("outbox.db", str(c.directory / "outbox.db")))
    sys.path.insert(0, str(c.directory))
    outbox = importlib.import_module("outbox")

    def scan(n: int, km: float) -> None:
        outbox.add([{"id": n, "km": km}])
        outbox.send(db)

    db.create_table("scans", {"id": "long", "km": "float"})
    scan(1, 0.5)
    mirror_once(c, copy)
    scan(2, 1.5)
    db.widen_column("scans", "km", "double")
    scan(3, 1234567.891)
    before = c.rows("scans")
    lose_the_region(c)

    fail_over(c, copy)
    refused = outbox.resend(db)
    expect(list(refused) == [3] and c.rows("scans") == before[:2], f"before the column is widened again, {refused} are refused, and the table has {c.rows('scans')}")
    db.widen_column("scans", "km", "double")
    refused = outbox.resend(db)
    expect(not refused and c.rows("scans") == before, f"after that, {refused} are refused, and the table has {c.rows('scans')}")


main(case)
