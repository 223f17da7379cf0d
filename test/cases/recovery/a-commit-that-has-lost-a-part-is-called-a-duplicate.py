# needs: readers
"""docs/reference/restore.md: the repeat of an engine's commit is refused if a restore has kept only some of its rows. That of a whole one succeeds."""
import json

import pyarrow
from _durability_parts import keys, lose, must, restore_anyway, start, stop, tool
from _engines_common import pyiceberg
from harness import Cluster, expect, main

ROWS, PATH = 300, "/iceberg/rw/v1/namespaces/default/tables/t"


def append(c: Cluster, texts: list[str]) -> dict:
    """Returns the request by which PyIceberg has committed the rows."""
    catalog, sent = pyiceberg(c), []
    catalog._session.hooks["response"].append(lambda reply, **_: sent.append(reply.request))
    catalog.load_table("default.t").append(pyarrow.table({"text": texts}))
    return json.loads(next(r.body for r in sent if r.method == "POST" and r.url.endswith(PATH)))


def case() -> None:
    c = Cluster("--nodes 1")
    pyiceberg(c).create_table("default.t", pyarrow.schema([("text", pyarrow.string())]))

    def parts() -> set[str]:
        return {key for key in keys(c, "tables/") if key.endswith(".rows")}

    def count() -> int:
        return len(c.call("GET", "/v1/tables/t/rows").ok().lines())

    whole, before = append(c, ["whole"]), parts()
    partly = append(c, [f"{i:040000}" for i in range(ROWS)])
    stop(c)
    own = sorted(parts() - before)
    assert len(own) > 1, keys(c, "tables/")
    for key in [own[0], *(key for key in keys(c, "tables/") if key.endswith(".parquet"))]:
        lose(c, key)
    must(restore_anyway(c, "--overwrite"))
    start(c)
    left = count()
    assert 1 < left <= ROWS, left
    reply = c.call("POST", PATH, partly)
    expect(reply.status in (400, 504) and "restore" in reply.text, f"with {left - 1} of {ROWS} rows left, the repeat gets {reply.status} {reply.text[:200]}")
    reply = c.call("POST", PATH, whole)
    expect(reply.status == 200, f"the repeat of a whole commit gets {reply.status} {reply.text[:200]}")
    expect(count() == left, "a repeat has added rows")
    must(tool(c, "verify"))


main(case)
