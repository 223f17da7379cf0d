"""docs/guarantees.md: "no input crashes a node". A write token of one table sends Iceberg commits at once, each within the limits on one body.
Lists of empty objects, and objects within objects, take a hundred times their bytes once they are decoded, and keep that while they wait."""
import concurrent.futures
from harness import *
from _hostile_parts import *


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("theirs")
    token, limit = cluster.new_token("engine", "write", tables=["theirs"]), MemoryLimit(cluster, *cluster.nodes, mib=1024)
    nested = '{"type":' + '{"":' * 9000 + "0" + "}" * 9001
    bodies = [json.dumps({"updates": [{}] * 29_000}), '{"updates":[{"schema":{"fields":[' + ",".join([nested] * 3) + "]}}]}"]
    for body in bodies:
        with concurrent.futures.ThreadPoolExecutor(600) as pool:
            for _ in range(600):
                pool.submit(cluster.call, "POST", "/iceberg/rw/v1/namespaces/default/tables/theirs", body, token=token)
    return limit.expect_alive("600 commits at once")


main(case)
