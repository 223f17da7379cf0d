"""docs/reference/tables.md: filled columns need format 7, since a node of the last release would store what writers send for them.
Until the upgrade is finished they are refused, and a topic makes its table without them."""
import harness
from _ingest_kafka import Connection, batch
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until


def made_by_topic(c, name):
    c.call("PUT", f"/v1/topics/{name}", {"table": name, "evolve": True}).ok()
    assert Connection(c).deliver(name, batch([{"id": 1}]), tries=100) == 0
    return list(c.rows(name)[0])


def case():
    build("4b71e2c3")
    c = Cluster("--nodes 2")
    harness.BINARY = THIS
    assert restart(c, c.nodes[0], THIS)
    column = {"name": "_turntable_writer", "type": "string"}
    expect((columns := made_by_topic(c, "before")) == ["_rescued"], f"at format 6, a topic's table has {columns}")
    for reply in c.call("POST", "/v1/tables/before/columns", column), c.call("PUT", "/v1/tables/other", {"columns": [column]}):
        expect(reply.status == 400 and "finish-upgrade" in reply.text, f"at format 6, a filled column has got {reply}")
    assert restart(c, c.nodes[1], THIS)
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 30)
    c.call("POST", "/v1/tables/before/columns", column).ok()
    expect("_turntable_value" in (columns := made_by_topic(c, "after")), f"at format 7, a topic's table has {columns}")


main(case)
