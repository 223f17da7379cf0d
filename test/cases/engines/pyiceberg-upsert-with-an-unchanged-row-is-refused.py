# needs: readers
"""docs/engines.md: PyIceberg's upsert of depots' rows lands once the table allows overwrites. An upsert has one changed row and one unchanged. PyIceberg compares in Python, so it also rewrites
the unchanged one if a uuid comes as 16 bytes, or a list of structs is null. A node that guessed which commits are upserts answered 400 every time."""
import uuid

import pyarrow
from _engines_common import allow_overwrites, attempt, pyiceberg
from harness import Cluster, expect, main


def case():
    c, refused, ids = Cluster("--nodes 1"), {}, [uuid.uuid4(), uuid.uuid4()]
    for name, kind, written, sent in [("uuids", "uuid", list(map(str, ids)), pyarrow.array([one.bytes for one in ids], pyarrow.binary(16))),
                                      ("lists", "list<struct<a:long>>", [None, [{"a": 1}]], [None, [{"a": 1}]])]:
        c.create(name, id="long", status="string", x=kind)
        allow_overwrites(c, name)
        for n, x in enumerate([*written, None]):
            c.append(name, [{"id": n, "status": "out", "x": x}]).ok()
        rows = pyarrow.table({"id": [0, 1], "status": ["out", "delivered"], "x": sent})
        if error := attempt(lambda name=name, rows=rows: pyiceberg(c).load_table(f"default.{name}").upsert(rows, join_cols=["id"])):
            refused[name] = error
    expect(not refused, f"plain upserts were refused: {refused}")


main(case)
