"""docs/reference/clients.md: a request with a Turntable-Generation acts on that table as it was, or gets 409. A restore without a settings log takes an unfinished delete for a lost version.
Writes and plain deletes of the former generation go on. Readers, deletes by version, and all that comes after an alteration do not."""
from harness import *
import _durability_parts as parts


def case():
    c = Cluster("--nodes 1")
    c.create("t", id="long")
    c.append("t", [{"id": 1}, {"id": 2}], key="kept").ok()
    generation = c.call("GET", "/v1/tables/t").headers["Turntable-Generation"]
    call = lambda method, query: c.call(method, f"/v1/tables/t/{query}", headers={"Turntable-Generation": generation}).status
    append = lambda key, *ids: c.append("t", [{"id": i} for i in ids], key=key, headers={"Turntable-Generation": generation})
    parts.stop(c)
    parts.Proxy(c, lambda request: request.command == "PUT" and "/deletes/" in request.path and c.kill(*c.nodes))
    parts.start(c)
    assert call("DELETE", "rows?where=id.eq.2") == 0
    assert wait_until(lambda: parts.keys(c, "tables/1/deletes/"), 30)
    parts.set_flag(c, "--store", c.parts["store"]["url"])
    parts.must(parts.tool(c, "backup", "b"))
    parts.lose_catalog(c)
    for key in parts.keys(c, "settings/"):
        parts.lose(c, key)
    parts.must(parts.restore_anyway(c, "b"))
    parts.start(c)

    def duplicate(*write):
        reply = append(*write)
        return reply.json()["duplicate"] if reply.status == 200 else reply.status

    got = [duplicate("new", 3), duplicate("new", 3), duplicate("kept", 1, 2), call("DELETE", "rows?where=id.eq.2")]
    expect(got == [False, True, True, 200], f"a write, its repeat, an older repeat and a delete got {got}")
    got = [call("GET", "rows"), call("DELETE", "rows?where=_turntable_version.ge.1"), call("DELETE", "rejects?where=version.ge.1")]
    expect(got == [409] * 3, f"a read, a delete by version and one of rejects got {got}")
    for old, new in ("t", "u"), ("u", "t"):
        c.call("PATCH", f"/v1/tables/{old}", {"name": new}).ok()
    got = [duplicate("late", 4), duplicate("new", 3), call("DELETE", "rows?where=id.eq.1")]
    expect(got == [409, True, 409], f"after an alteration, a write, a repeat and a delete got {got}")
    expect(sorted(parts.ids(c, "t")) == [1, 3], f"the table has {parts.ids(c, 't')}")


main(case)
