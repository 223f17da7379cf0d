# takes: 70
"""docs/reference/api.md: "Sequences may arrive in any order." docs/reference/clients.md: after a former table's erasure, a numbered write without a generation is refused
only "until its producer has used a lower number in a later table". But a node looks for that number only among the 64 just before the write's.

The control leaves a gap of less than 64."""
import time

from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    write = lambda producer, n: c.append("scans", [{"id": n}], headers={"Turntable-Producer": producer, "Turntable-Sequence": str(n)})
    c.create("scans")
    c.call("DELETE", "/v1/tables/scans").ok()
    c.create("scans")
    for producer in "control", "depot":
        for n in 1, 2, 3, 200:
            write(producer, n).ok()
    assert wait_until(lambda: not c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 120)
    time.sleep(3)
    c.kill(*c.nodes), c.start(*c.nodes)
    assert c.await_ready()
    write("control", 50).ok()
    answers = [write("depot", 100) for _ in range(3)]
    expect(answers[-1].status == 200, f"a new write is refused although its producer has used lower numbers in this table: {answers[-1].text}")


main(case)
