"""docs/reference/clients.md: once a request with Turntable-Revision has been answered, no earlier one about the same name lands, even if the later one found no table.
A drop, an undrop and a rename wait in a node whose link to the holder is cut. Each is settled with its opposite, which gets 404. Then the link heals."""
import time

from harness import GENERATION, Cluster, expect, main


def case():
    c = Cluster()

    def names():
        return {t["name"] for t in c.call("GET", "/v1/tables", node=2).ok().json()["tables"]}

    def revision():
        return {"Turntable-Revision": c.call("GET", "/v1/cluster", node=2).ok().headers["Turntable-Revision"]}

    late = []
    for table, first, opposite in (("a", ("DELETE", "a"), ("POST", "a/undrop")), ("b", ("POST", "b/undrop"), ("DELETE", "b")),
                                   ("c", ("PATCH", "c", {"name": "d"}), ("PATCH", "d", {"name": "c"}))):
        assert c.await_ready()
        c.create(table)
        for _ in range(20):
            c.append(table, [{"id": 1}], node=1).ok()
        meant = {GENERATION: c.call("GET", f"/v1/tables/{table}").ok().headers[GENERATION]} if table == "a" else {}
        if table == "b":
            c.call("DELETE", "/v1/tables/b", node=1).ok()
        c.cut(c.nodes[:1], c.nodes[1:2])
        given_up = c.call(first[0], f"/v1/tables/{first[1]}", *first[2:], headers=revision() | meant, timeout=0.5)
        settled = c.call(opposite[0], f"/v1/tables/{opposite[1]}", *opposite[2:], headers=revision(), node=2)
        seen = names()
        c.heal()
        time.sleep(6)
        print(first, given_up.status, opposite, settled.status, seen, names())
        late += [first] * (settled.status < 500 and seen != names())
    expect(not late, f"these landed after their opposites had been answered: {late}")


main(case)
