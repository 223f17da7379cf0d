"""The set-up of holds-a-renewed-generation-admits-only-what-is-safe, with the settings log left whole. The restore then knows that the unfinished delete
never landed. So every request of the generation from before it goes on, until the table is altered."""
import _durability_parts as parts
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    c.create("t", id="long")
    c.append("t", [{"id": 1}, {"id": 2}], key="kept").ok()
    headers = {"Turntable-Generation": c.call("GET", "/v1/tables/t").headers["Turntable-Generation"]}

    def call(method, query):
        return c.call(method, f"/v1/tables/t/{query}", headers=headers).status

    def duplicate(key, *ids):
        reply = c.append("t", [{"id": i} for i in ids], key=key, headers=headers)
        return reply.json()["duplicate"] if reply.status == 200 else reply.status
    parts.stop(c)
    parts.Proxy(c, lambda request: request.command == "PUT" and "/deletes/" in request.path and c.kill(*c.nodes))
    parts.start(c)
    assert call("DELETE", "rows?where=id.eq.2") == 0
    assert wait_until(lambda: parts.keys(c, "tables/1/deletes/"), 30)
    parts.set_flag(c, "--store", c.parts["store"]["url"])
    parts.must(parts.tool(c, "backup", "b"))
    parts.lose_catalog(c)
    parts.must(parts.restore_anyway(c, "b"))
    parts.start(c)

    expect(parts.ids(c, "t") == [1, 2], f"after the restore the table has {parts.ids(c, 't')}")
    got = [duplicate("new", 3), duplicate("new", 3), duplicate("kept", 1, 2), call("DELETE", "rows?where=id.eq.2"),
           call("GET", "rows"), call("DELETE", "rows?where=_turntable_version.ge.1000"), call("DELETE", "rejects?where=version.ge.1")]
    expect(got == [False, True, True, 200, 200, 200, 200], f"three writes, a delete, a read and two deletes by version got {got}")
    for old, new in ("t", "u"), ("u", "t"):
        c.call("PATCH", f"/v1/tables/{old}", {"name": new}).ok()
    got = [duplicate("late", 4), duplicate("new", 3), call("DELETE", "rows?where=id.eq.1")]
    expect(got == [409, True, 409], f"after an alteration, a write, a repeat and a delete got {got}")
    expect(sorted(parts.ids(c, "t")) == [1, 3], f"the table has {parts.ids(c, 't')}")


main(case)
