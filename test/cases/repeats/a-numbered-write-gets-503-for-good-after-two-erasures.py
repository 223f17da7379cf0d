# takes: 50
"""W12, W24: a numbered write without a generation that an erased table may have "gets 409", which tells its sender what to do (docs/reference/clients.md).
If a name has had two tables, and a node has served a write between their erasures, it answers 503 "wait, or try another node" instead, and for good.
The second node, which served none, is the control. Short epochs only bring the erasures on."""
import time

import harness
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 2", epoch_length="250ms", erase_within="30s")
    write = lambda producer, number, node=0: c.append("scans", [{"id": number}], headers={"Turntable-Producer": producer, "Turntable-Sequence": str(number)}, node=node)
    generations = []
    for pause in 12, 0:
        c.create("scans")
        generations.append(c.call("GET", "/v1/tables/scans").headers["Turntable-Generation"])
        c.call("DELETE", "/v1/tables/scans").ok()
        time.sleep(pause)
    c.create("scans")
    write("steady", 1, node=1).ok()
    c.call("POST", "/v1/tables/scans/columns", {"name": "n", "type": "int"}).ok()
    c.call("DELETE", "/v1/tables/scans/columns/n").ok()  # a new generation, so that neither node remembers anything
    is_erased = lambda generation: c.append("scans", [{"id": 0}], key="probe", headers={"Turntable-Generation": generation}).status == 410
    assert wait_until(lambda: is_erased(generations[0]), 60) and not is_erased(generations[1])
    write("steady", 2).ok()
    assert wait_until(lambda: is_erased(generations[1]), 60)
    assert write("newcomer", 1, node=1).status == 409, "the control"
    expect(wait_until(lambda: write("newcomer", 1).status != 503, 20, 1), f"after 20 s of tries, a healthy node still says {write('newcomer', 1).text}")


harness.main(case)
