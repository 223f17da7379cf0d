# takes: 45
"""P82: a lost dedup index is made again with no operator. Runs that hold names are lost, and no write comes that would need them.
The short epochs only bring compactions and garbage collection sooner."""
import itertools
from _durability_parts import *
from harness import *


def case():
    c, numbers = Cluster("--nodes 1", epoch_length="200ms"), itertools.count(1)
    c.create("t", id="long")
    send = lambda n: c.append("t", [{"id": n}], headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)}).ok()
    assert wait_until(lambda: send(next(numbers)) and len(keys(c, "tables/1/index/")) >= 2, 200, 0.01)
    time.sleep(3)
    for key in keys(c, "tables/1/index/"):
        lose(c, key)
    expect(wait_until(lambda: c.cli("verify").returncode == 0, 60, 1), f"after 300 epochs: {c.cli('verify').stdout}")


main(case)
