"""P82: a lost dedup index is made again with no operator. A table has only numbered writes, so its runs of keys are empty, and no lookup ever reads them.
One is lost. No answer is wrong, but `verify` must not go on calling the table damaged. The short epochs only bring compactions sooner."""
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
    c.kill(*c.nodes)
    start(c)
    for n in range(1, next(numbers), 10):
        send(n)
    expect(wait_until(lambda: c.cli("verify").returncode == 0, 10, 1), f"50 epochs after the writes had come again: {c.cli('verify').stdout}")


main(case)
