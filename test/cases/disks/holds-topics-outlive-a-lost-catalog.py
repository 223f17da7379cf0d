"""docs/reference/kafka.md: topics come back with a restore. One topic is moved after a batch has landed, and another is deleted. The nodes crash, and the
catalog is lost with no backup. The topics must be as they were, and a repeat of that batch must not land in the new table."""
import shutil

from _ingest_kafka import Connection, batch
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 2")
    c.create("old"), c.create("new")
    c.append("new", [{"id": 0}]).ok()
    for name in "scans-v1", "gone":
        c.call("PUT", f"/v1/topics/{name}", {"table": "old"}).ok()
    link = Connection(c)
    producer = link.new_id()
    first = batch([{"id": 1}], producer, 0, 0)
    assert link.deliver("scans-v1", first) == 0
    c.call("PUT", "/v1/topics/scans-v1", {"table": "new", "evolve": True}).ok()
    c.call("DELETE", "/v1/topics/gone").ok()
    c.kill(*c.nodes)
    c.down()
    shutil.rmtree(c.directory / "catalog-1")
    c.cli("restore").check_returncode()
    c.up()
    topics = c.call("GET", "/v1/topics").ok().json()["topics"]
    expect(topics == [{"name": "scans-v1", "table": "new", "evolve": True}], f"the topics are {topics}")
    link = Connection(c)
    codes = [link.deliver("scans-v1", records) for records in (first, batch([{"id": 2}], producer, 0, 1))]
    ids = [[row["id"] for row in c.rows(table)] for table in ("old", "new")]
    expect((codes, ids) == ([0, 0], [[1], [0, 2]]), f"the batches got the codes {codes}, and the tables have {ids}")


main(case)
