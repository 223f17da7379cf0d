# fails: DELETE WHERE id = 1 got .*(409|Conflict)
# needs: readers
"""Promise 5: clients never see a commit conflict, and P63: nothing makes a commit fail that only removes rows. docs/engines.md admits this one.
DuckDB's DELETE is held at its commit while another DuckDB updates the row. It must be acknowledged, and the row must be gone.
delete-misses-updated-row.py plays the same, and accepts a refusal."""
from harness import *
from _engines_common import *


def case():
    cluster = Cluster()
    cluster.create("people")
    cluster.append("people", [{"id": 1, "val": "a"}, {"id": 2, "val": "a"}]).ok()
    proxy, other = Proxy(cluster.url()), duckdb(cluster)
    proxy.before = lambda: other.execute("UPDATE tt.default.people SET val = 'b'")
    error = attempt(lambda: duckdb(cluster, url=proxy.url).execute("DELETE FROM tt.default.people WHERE id = 1"))
    assert proxy.commits, error
    expect(not error and ids(cluster, "people") == [2], f"DELETE WHERE id = 1 got {error}, and the table has {cluster.rows('people')}")


main(case)
