# takes: 45
# needs: readers
"""docs/reference/tables.md: a MERGE "gets 409 if any key that it removes or adds has been written since it read the table, at any isolation level".
Spark has its default cache. While a MERGE with WHEN MATCHED runs, a depot writes a key that the MERGE is about to insert, and another
thread of the session inserts some other row. The MERGE must fail. It lands, and replaces the depot's acknowledged row."""
from _engines_common import *
from _engines_keyed import *
from _engines_spark import *
from harness import *

MERGE = """MERGE INTO tt.default.{0} t USING (SELECT held(id, '{0}') k FROM range(1, 3, 1, 1)) s ON t.id = s.k
           WHEN MATCHED THEN UPDATE SET val = val || ', merged' WHEN NOT MATCHED THEN INSERT (id, seen, val) VALUES (k, 0, 'new')"""


def case():
    cluster = Cluster()
    session = spark(cluster, cached=True)
    held = Held(session, cluster)

    def play(table, other_thread):
        create_keyed(cluster, table)
        choose_snapshot_isolation(cluster, table).ok()
        cluster.append(table, [row(1, "old")]).ok()

        def meanwhile():
            cluster.append(table, [row(2, "depot")]).ok()
            if other_thread:
                session.sql(f"INSERT INTO tt.default.{table} VALUES (9, 0, 'other')")
        held.during(MERGE.format(table), table, meanwhile)
        return values(cluster, table)

    assert play("control", other_thread=False)[2] == "depot"
    got = play("parcels", other_thread=True)
    expect(got[2].startswith("depot"), f"a depot wrote key 2 while the MERGE ran, and the MERGE landed over it: {got}")


main(case)
