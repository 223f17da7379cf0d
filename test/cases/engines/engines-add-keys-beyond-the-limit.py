# needs: readers
"""docs/tables.md: a keyed table "may have 50 million keys … Beyond that it takes only removals and deletes, unless you raise the nodes' `--max-keys`".
A table is over the limit, and refuses writes over HTTP. An engine's INSERT of more keys must be refused too. It lands."""
from _engines_common import *
from _engines_keyed import *
from harness import *


def case():
    cluster = Cluster(max_keys=100, epoch_length="1s")
    create_keyed(cluster, "parcels")
    cluster.append("parcels", [row(n, "depot") for n in range(200)]).ok()
    assert wait_until(lambda: cluster.append("parcels", [row(0, "depot")]).status == 400, 60, 0.5), "the table never refused a write"

    error = attempt(lambda: duckdb(cluster).execute("INSERT INTO tt.default.parcels SELECT i, 0, 'engine' FROM range(1000, 6000) t(i)"))
    expect(error, f"with --max-keys 100 the table refuses HTTP, but took an INSERT, and has {len(cluster.rows('parcels'))} keys")


main(case)
