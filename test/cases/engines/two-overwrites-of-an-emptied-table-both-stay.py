# takes: 34
# needs: readers
"""docs/reference/iceberg.md: "if Spark or PyIceberg overwrites an empty table, even in part, it gets 409 if another engine's commit has landed meanwhile".
Two jobs load an emptied table, with a checkpoint between their loads, and both overwrite it. Proxies only make their commits reach two nodes
at the same moment. One must fail, or replace the other's rows. Both succeed, and the table has the rows of both."""
import concurrent.futures

from _engines_common import *
from harness import *

ROUNDS = 4


def case():
    cluster = Cluster(epoch_length="1s")
    proxies = [Proxy(cluster.url(n)) for n in range(2)]
    catalogs = [pyiceberg(cluster, url=proxy.url) for proxy in proxies]

    def is_mixed(table, checkpoint_between):
        cluster.create(table)
        cluster.append(table, [{"id": 0}]).ok()
        cluster.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.0").ok()
        first = catalogs[0].load_table(f"default.{table}")
        assert wait_until(lambda: cluster.versions(table)[-1]["kind"] == "checkpoint", 20)
        loaded = [first if checkpoint_between else catalogs[0].load_table(f"default.{table}"), catalogs[1].load_table(f"default.{table}")]
        proxies[0].before = proxies[1].before = threading.Barrier(2, timeout=30).wait
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            errors = list(pool.map(lambda n: attempt(lambda: loaded[n].overwrite(arrow([{"id": n + 1, "val": "job"}]))), range(2)))
        assert not all(errors), errors
        return len(ids(cluster, table)) > 1

    assert not is_mixed("control", checkpoint_between=False)
    mixed = sum(is_mixed(f"scans_{n}", checkpoint_between=True) for n in range(ROUNDS))
    expect(not mixed, f"in {mixed} of {ROUNDS} rounds, two overwrites of a whole table both succeeded and both stayed")


main(case)
