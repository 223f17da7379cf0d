# takes: 35
# needs: readers
"""docs/engines.md: "At `serializable`, the statement fails if the new rows may match its condition."
Two statements run at the same time. One paints the white rows black, and the other the black rows white. In any serial order all
rows end up in one colour, so one statement must fail or see the other's rows. Both land, and the colours are swapped.
The node's check, and Spark's own, come before the commit and are not atomic with it. No proxy or fault is used."""
import concurrent.futures

from _engines_common import *
from _engines_spark import *
from harness import *

LEVELS = {f"write.{statement}.isolation-level": "serializable" for statement in ("delete", "update", "merge")}
ROUNDS = 5


def case():
    cluster = Cluster()
    session, ducks = spark(cluster, name="tt0"), [duckdb(cluster, url=cluster.url(n)) for n in range(2)]
    add_catalog(session, cluster, "tt1", "iceberg/rw", cluster.url(1))
    engines = {"Spark": lambda n, text: session.sql(text.format(f"tt{n}")), "DuckDB": lambda n, text: ducks[n].execute(text.format("tt"))}

    def colours(run, table, at_once):
        cluster.create(table)
        cluster.call("POST", f"/iceberg/rw/v1/namespaces/default/tables/{table}", {"updates": [{"action": "set-properties", "updates": LEVELS}]}).ok()
        cluster.append(table, [{"id": 1, "val": "black"}, {"id": 2, "val": "white"}]).ok()
        load(cluster, table)
        texts = [f"UPDATE {{}}.default.{table} SET val = '{new}' WHERE val = '{old}'" for old, new in (("white", "black"), ("black", "white"))]
        with concurrent.futures.ThreadPoolExecutor(2 if at_once else 1) as pool:
            errors = list(pool.map(lambda n: attempt(lambda: run(n, texts[n])), range(2)))
        assert not all(errors), errors
        return {row["val"] for row in cluster.rows(table)}

    swapped = {}
    for name, run in engines.items():
        assert len(colours(run, f"{name.lower()}_control", at_once=False)) == 1
        swapped[name] = sum(len(colours(run, f"{name.lower()}_{n}", at_once=True)) > 1 for n in range(ROUNDS))
    expect(not any(swapped.values()), f"at serializable, both statements landed and swapped the colours, in so many of {ROUNDS} rounds: {swapped}")


main(case)
