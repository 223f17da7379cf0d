# takes: 30
# needs: readers
"""docs/reference/tables.md: an engine's "overwrite gets 409 if any key that it removes or adds has been written since it read the table, at any
isolation level". An overwrite finds no row to remove, and adds a key that a depot has written since the engine's load. It must fail.
It lands as a plain append, and replaces the depot's acknowledged row. That takes PyIceberg's overwrite of one key, or Spark's of an empty table."""
from _engines_common import *
from _engines_keyed import *
from _engines_spark import *
from harness import *


def case():
    cluster = Cluster()
    proxy, session = Proxy(cluster.url()), spark(cluster)
    add_catalog(session, cluster, "slow", "iceberg/rw", proxy.url, documented=True)

    def by_pyiceberg(table, write):
        loaded = pyiceberg(cluster).load_table(f"default.{table}")
        write()
        loaded.overwrite(frame(row(1, "engine")), "id = 1")

    def by_spark(table, write):
        proxy.before = write
        session.sql(f"INSERT OVERWRITE slow.default.{table} VALUES (1, 0, 'engine')")

    def play(overwrite, table, first):
        create_keyed(cluster, table)
        if first:
            pyiceberg(cluster).load_table(f"default.{table}").append(frame(*first))
        attempt(lambda: overwrite(table, lambda: cluster.append(table, [row(1, "depot")]).ok() and None))
        return values(cluster, table)[1]

    # If the overwrite finds a row, the depot's write refuses it.
    assert play(by_pyiceberg, "control_1", [row(1, "old"), row(2, "old")]) == "depot"
    assert play(by_spark, "control_2", [row(2, "old")]) == "depot"
    got = {"PyIceberg": play(by_pyiceberg, "parcels_1", [row(2, "old")]), "Spark": play(by_spark, "parcels_2", [])}
    expect(set(got.values()) == {"depot"}, f"a depot wrote key 1 after the engine's load, and the overwrite landed over it: {got}")


main(case)
