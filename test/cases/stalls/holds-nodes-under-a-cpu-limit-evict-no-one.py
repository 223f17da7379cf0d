# takes: 45
"""docs/reference/nodes.md: a lack of CPU gets no node evicted. A container's CPU limit lets a process run for a part of every 100 ms
and freezes it for the rest, which this case imitates with signals. The nodes get a tenth of the time, and far more writes than fit."""
from _core_tools import *
from harness import *


def case():
    cluster = Cluster("--nodes 4 --catalog-latency 5ms --store-latency 25ms")
    load = subprocess.Popen([BINARY, "bench", "--cluster", cluster.directory, "--rate", "2000", "--tables", "20", "--overload", "--plain-rate", "0",
                             "--warmup", "1s", "--duration", "10m"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    version = lambda: cluster.call("GET", "/v1/tables/bench_000")
    assert wait_until(lambda: (reply := version()).status == 200 and reply.json()["version"] > 100, 60), "the load did not begin"
    view = lambda: cluster.call("GET", "/v1/cluster").ok().json()["view"]
    first_view, first_version, end = view(), version().json()["version"], time.monotonic() + 30

    def limit(node):
        time.sleep(0.023 * cluster.nodes.index(node))
        while time.monotonic() < end:
            os.kill(cluster.parts[node]["pid"], signal.SIGSTOP), time.sleep(0.09)
            os.kill(cluster.parts[node]["pid"], signal.SIGCONT), time.sleep(0.01)
    limits = [threading.Thread(target=limit, args=[node]) for node in cluster.nodes]
    [thread.start() for thread in limits], [thread.join() for thread in limits]
    load.kill()
    assert cluster.await_ready(), "the nodes did not recover"
    logged = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "evicted a member" in line]
    expect(view() == first_view, f"the view changed {view() - first_view} times: {logged[:1]}")
    versions = version().ok().json()["version"] - first_version
    expect(versions >= 10, f"the busiest table got only {versions} versions")
    return f"no node was evicted, and the busiest table got {versions} versions"


main(case)
