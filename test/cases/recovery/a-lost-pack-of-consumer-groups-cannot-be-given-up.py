# takes: 40
"""docs/reference/restore.md: "To give up a lost pack while the nodes run, delete the version that `verify` names, with `where=_turntable_version.eq.V`."

The packs are lost that have one write of a table and one commit of a consumer group. Later ones are sound. The table works again after that delete.
The groups' own table refuses the delete with 403, so the group can neither commit nor fetch its offset until all nodes are stopped for a restore."""
import re
import time

from _durability_parts import SHORT, ids, keys, lose, start, stop, tool
from _ingest_kafka import Connection
from _operator_parts import commit, committed
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    link = Connection(c)

    def write(n):
        c.append("scans", [{"id": n}]).ok()
        assert wait_until(lambda: commit(link, "billing", "scans", n) == 0, 20)
        time.sleep(1)
        return set(keys(c, "packs/"))

    before, after, _ = write(1), write(2), write(3)
    time.sleep(4)
    stop(c)
    for key in after - before:
        lose(c, key)
    start(c, SHORT)
    answers = {}
    for table, version in re.findall(r"(?m)^(\S+): DAMAGED.*\n  version (\d+)", tool(c, "verify").said):
        answers[table] = c.call("DELETE", f"/v1/tables/{table}/rows?where=_turntable_version.eq.{version}").status
    assert len(answers) == 2 and ids(c, "scans") == [1, 3], answers
    position = lambda: committed(Connection(c), "billing", "scans")
    expect(wait_until(lambda: position() == (3, 0), 20, 1), f"the deletes got {answers}, and 80 epochs later the group's offset and error code are {position()}")


main(case)
