# fails: of CPU for each million keys
# takes: 150
# seconds: 400
"""A keyed table may have 50 million keys, and time must not grow faster than the job.
Two keyed tables are loaded with 5 and 40 million keys, and ten rows of each are read as of the load's last version.
The read divides the unsettled keys into shares of 128 MiB, and reads all keys again for each share. So each key of the larger table costs several times as much.
Long epochs keep a settlement from landing during the load. In the control both tables have 5 million keys."""
import os

from harness import Cluster, expect, main, wait_until
from processes import stat

MILLION = b"".join(b"@%06d\n" % n for n in range(1_000_000))


def cpu_for_a_million(c, table, millions):
    def used():
        return sum(map(int, stat(c.parts[c.nodes[0]]["pid"])[11:13])) / os.sysconf("SC_CLK_TCK")

    c.call("PUT", f"/v1/tables/{table}", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    for n in range(millions):
        body = b"id\n" + MILLION.replace(b"@", b"%d" % (n + 1))
        receipt = wait_until(lambda body=body: (reply := c.call("POST", f"/v1/tables/{table}/rows", body, headers={"Content-Type": "text/csv"})).status == 200 and reply.json(), 60)
    before = used()
    assert len(c.rows(table, f"?version={receipt['version']}&limit=10", timeout=330)) == 10
    print(f"{millions} million keys: {used() - before:.1f} s of CPU")
    return (used() - before) / millions


def case():
    c = Cluster("--nodes 1", memory="1GiB", epoch_length="10m")
    cpu_for_a_million(c, "first", 5)  # which also pays for the growth of the heap
    small, large = cpu_for_a_million(c, "small", 5), cpu_for_a_million(c, "large", 5 if os.environ.get("CONTROL") else 40)
    expect(large < 2.5 * small, f"a read of ten rows took {large:.1f} s of CPU for each million keys in the large table, and {small:.1f} s in the small one")


main(case)
