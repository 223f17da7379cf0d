# takes: 35
# needs: readers
"""docs/reference/iceberg.md: "At `serializable`, a MERGE that inserts gets 409 if another engine has added rows since its load."
Two of Spark's MERGEs, at its default level, insert the same key. Proxies only make their commits reach two nodes at the same moment.
One of them must fail. Both land, and the key is there twice."""
import concurrent.futures

from _engines_common import *
from _engines_spark import *
from harness import *

MERGE = """MERGE INTO via{}.default.{} t USING (SELECT 7 AS k) s ON t.id = s.k
           WHEN MATCHED THEN UPDATE SET val = 'again' WHEN NOT MATCHED THEN INSERT (id, val) VALUES (k, 'new')"""
ROUNDS = 4


def case():
    cluster = Cluster()
    session, proxies = spark(cluster), [Proxy(cluster.url(n)) for n in range(2)]
    for n, proxy in enumerate(proxies):
        proxy.handle_error = lambda *_: None
        add_catalog(session, cluster, f"via{n}", "iceberg/rw", proxy.url)

    def is_doubled(table, apart):
        cluster.create(table)
        cluster.append(table, [{"id": 1}]).ok()
        load(cluster, table)
        both = threading.Barrier(2, timeout=60)
        proxies[0].before, proxies[1].before = both.wait, lambda: (both.wait(), time.sleep(apart))
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            errors = list(pool.map(lambda n: attempt(lambda: session.sql(MERGE.format(n, table))), range(2)))
        assert not all(errors), errors
        return ids(cluster, table) != [1, 7]

    assert not is_doubled("control", apart=3)
    doubled = sum(is_doubled(f"scans_{n}", apart=0) for n in range(ROUNDS))
    expect(not doubled, f"in {doubled} of {ROUNDS} rounds, two MERGEs at serializable both inserted the key")


main(case)
