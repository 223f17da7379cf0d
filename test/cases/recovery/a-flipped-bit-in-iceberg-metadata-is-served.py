# needs: readers
"""docs/guarantees.md: "Checksums notice damaged bytes, which are never served". One bit flips in a table's metadata.json, on a store that keeps no checksums
of its own. It is still JSON, and a node that lacks it in memory serves it. An engine then gets wrong rows, with no error. With CONTROL=1 no bit flips."""
import os
import re

from _durability_parts import get, put
from _engines_common import load, pyiceberg
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 2")
    c.create("t", id="long", sent="long", received="long")
    c.append("t", [{"id": 1, "sent": 100, "received": 97}]).ok()
    location = load(c, "t")["metadata-location"]
    key = location[location.index("tables/"):]
    body = bytearray(get(c, key))
    body[re.search(rb'"turntable":.*"id":(2),"name":"sent"', body).start(1)] ^= 0 if os.environ.get("CONTROL") else 4
    put(c, key, bytes(body))  # The store now vouches for these bytes, as one without checksums does.
    try:
        rows = pyiceberg(c, "iceberg", c.url(1)).load_table("default.t").scan().to_arrow().to_pylist()
    except Exception as error:  # noqa: BLE001 - any failure is an outcome
        return f"the engine fails: {error!r}"
    expect(rows == c.rows("t"), f"the table has {c.rows('t')}, and an engine reads {rows}")


main(case)
