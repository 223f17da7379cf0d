"""docs/reference/clients.md: a request without a generation that an erased table may have had gets 409, "until its producer has used a lower number in a later table".
A table is renamed, another takes the name and a producer's number 2, and the rotation is undone. The node takes number 1, which the first table
got before all that, as proof that the producer has gone on. So the repeat of number 2 lands a second time once the other table is erased.

The control is a producer with no earlier number."""
from _removal_common import restart
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")

    def send(producer, number):
        return c.append("t", [{"id": number}], headers={"Turntable-Producer": producer, "Turntable-Sequence": str(number)})

    c.create("t")
    send("depot", 1).ok()
    c.call("PATCH", "/v1/tables/t", {"name": "aside"}).ok()
    c.create("t")
    send("depot", 2).ok()
    send("control", 2).ok()
    c.call("DELETE", "/v1/tables/t").ok()
    c.call("PATCH", "/v1/tables/aside", {"name": "t"}).ok()
    assert wait_until(lambda: not c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 60)
    restart(c, 0)
    assert send("control", 2).status == 409
    got = send("depot", 2)
    expect(got.status == 409, f"a repeat landed again in the table that had got its name back: {got.text}")


main(case)
