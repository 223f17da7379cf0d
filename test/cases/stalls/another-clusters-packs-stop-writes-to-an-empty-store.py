"""docs/reference/stores.md: any S3 stores will do as pack stores, "each with a bucket or a prefix of its own", and nodes answer 503 "while the main store is full".
Two clusters have main stores of their own, and prefixes of their own in the same three bundled pack stores. A pack store reports the packs
of all prefixes, and a node takes them all off its own main store's room. So the busy cluster stops the small one, whose store is empty.
With CONTROL=1 the last release plays it."""
import os
import shutil
import subprocess
import time

import _durability_parts
from _durability_parts import add_node, add_part, write
from _known_builds import build
from harness import Cluster, expect, main, wait_until


def case():
    if os.environ.get("CONTROL"):
        _durability_parts.BINARY = build("143dcc3b")
    c = Cluster("--nodes 1")
    zones = [add_part(c, f"zone-{n}", "store", 9100 + n) for n in range(3)]
    (disk := c.directory / "small-store").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=350m", "disk", disk], check=True)
    for n, name in enumerate(["small", "busy"]):
        catalog, store = add_part(c, f"{name}-catalog", "catalog", 9200 + 10 * n), add_part(c, f"{name}-store", "store", 9300 + n)
        add_node(c, name, 9400 + 10 * n, catalog, store, ",".join(f"{zone}/turntable/{name}" for zone in zones))
        assert c.await_ready(name), c.log(name)[-600:]
        c.call("PUT", "/v1/tables/scans", {"columns": [{"name": "id", "type": "long"}, {"name": "val", "type": "string"}]}, node=name).ok()
        write(c, "scans", 0, node=name)
    write(c, "scans", *range(1, 61), pad=8 << 20, node="busy")
    time.sleep(3)

    def append():
        return c.append("scans", [{"id": 1}], node="small")
    expect(wait_until(lambda: append().status == 200, 15, 1), f"writes are refused for a full store that has {shutil.disk_usage(disk).free >> 20} MiB free, "
           f"because another cluster wrote 240 MiB: {append().text}")


main(case)
