"""Once a former table is erased, a request without a generation is refused if it may have been meant for that table.
A producer that has used a lower number in the present table is past that, and so is a repeat which the present table knows."""
from _removal_common import restart
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")

    def send(producer, number, **headers):
        return c.append("t", [{"id": number}], headers={"Turntable-Producer": producer, "Turntable-Sequence": str(number), **headers}).status

    c.create("t")
    assert send("busy", 1) == send("idle", 1) == 200
    c.call("DELETE", "/v1/tables/t").ok()
    c.create("t")
    assert send("busy", 2) == 200
    assert wait_until(lambda: not c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 60)
    restart(c, 0)  # A node that still has its copy of the former table's index can answer exactly.
    meant = {"Turntable-Generation": c.call("GET", "/v1/tables/t").headers["Turntable-Generation"]}
    got = [send("busy", 2), send("busy", 9, **meant), send("busy", 5), send("busy", 1), send("idle", 2), send("idle", 2, **meant), send("idle", 3), send("idle", 1)]
    expect(got == [200, 200, 200, 409, 409, 200, 200, 409], f"the writes got {got}")
    got = [c.call("GET", f"/v1/tables/t/rows?{query}", headers=headers).status for query in ("after=1", "version=1") for headers in ({}, meant)]
    expect(got == [409, 200] * 2, f"the reads got {got}")


main(case)
