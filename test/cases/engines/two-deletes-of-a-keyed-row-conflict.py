# needs: readers
"""docs/reference/iceberg.md: "At either level, two DELETEs of one row do not conflict at the node", and docs/guarantees.md: a commit that only removes rows
conflicts only if one of them has been updated. While a DELETE of two keyed rows runs, another client deletes one of them. No key is written. The DELETE gets 409."""
from _engines_common import *
from _engines_keyed import *
from harness import *


def case():
    cluster = Cluster()
    proxy = Proxy(cluster.url())
    db = duckdb(cluster, url=proxy.url)
    cluster.create("plain", id="long", seen="long", val="string")
    create_keyed(cluster, "keyed")

    def play(table):
        cluster.append(table, [row(n, "old") for n in (1, 2, 3)]).ok()
        proxy.before = lambda: cluster.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1").ok()
        return attempt(lambda: db.execute(f"DELETE FROM tt.default.{table} WHERE id < 3"))

    assert not play("plain")
    error = play("keyed")
    expect(not error, f"a DELETE of a keyed table failed, though its rows had only been deleted: {error}")


main(case)
