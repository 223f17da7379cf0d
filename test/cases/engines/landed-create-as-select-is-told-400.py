# needs: readers
"""docs/reference/iceberg.md: "After a 400, 404 or 409, no attempt at that commit has landed or ever will."
The commit of a CREATE TABLE AS SELECT lands, the table is renamed, and the commit is sent again, as a client does whose answer was lost.
The repeat must succeed or get 504. It gets 400, though the table is there with its rows."""
from _engines_common import *
from harness import *


def case():
    cluster = Cluster()
    cluster.create("other")
    proxy = Proxy(cluster.url())
    db = duckdb(cluster, url=proxy.url)
    db.execute("CREATE TABLE tt.default.heavy AS SELECT 1::bigint AS id")
    path, body = proxy.commits[-1]
    cluster.call("POST", path, body).ok()

    cluster.call("PATCH", "/v1/tables/heavy", {"name": "renamed"}).ok()
    reply = cluster.call("POST", path, body)
    assert ids(cluster, "renamed") == [1]
    expect(reply.status not in (400, 404, 409), f"the repeat of a commit that had landed got {reply.status}: {reply.text}")


main(case)
