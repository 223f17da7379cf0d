"""Y17, Y18: at format 7 no key leaves a keyed table without a change that says so. CHANGELOG.md: consumers "should build [their copy] anew once, after finish-upgrade".

A delete's one PUT is slow, and finish-upgrade is answered meanwhile. A consumer then builds its copy anew. The delete lands at format 7 without tombstones,
so that copy keeps the key, with no error. With CONTROL=1 finish-upgrade comes before the delete. It needs test/upgrade/build-release."""
import concurrent.futures
import json
import os
import threading

import harness
from _durability_parts import Proxy
from _kafka_wire import Wire
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main


def case() -> None:
    build("4b71e2c3")
    c = Cluster("--nodes 2")
    harness.BINARY = THIS
    c.call("PUT", "/v1/tables/parcels", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    c.append("parcels", [{"id": n} for n in (1, 2, 3)]).ok()
    held, released, copy, offsets = threading.Event(), threading.Event(), set(), dict.fromkeys(range(16), 0)

    def hold(request) -> None:
        if request.command == "PUT" and "/tables/1/deletes/" in request.path:
            held.set()
            released.wait(10)

    def consume() -> int:
        """Returns the worst error code."""
        answers = Wire(c, 1).fetch("parcels", offsets, wait=100)
        for partition, (_, _, records, offsets[partition]) in answers.items():
            for row in (json.loads(record[3]) for record in records):
                (copy.discard if row.get("_turntable_deleted") else copy.add)(row["id"])
        return max(answer[0] for answer in answers.values())

    Proxy(c, before=hold)
    for name in c.nodes:
        assert restart(c, name, THIS)
    if os.environ.get("CONTROL"):
        c.call("POST", "/v1/cluster/finish-upgrade").ok()
    delete = concurrent.futures.ThreadPoolExecutor().submit(c.call, "DELETE", "/v1/tables/parcels/rows?where=id.eq.1")
    assert held.wait(10)
    c.call("POST", "/v1/cluster/finish-upgrade", node=1).ok()
    assert consume() == 0 and copy == {1, 2, 3}
    released.set()
    print(delete.result().text)
    c.append("parcels", [{"id": 4}]).ok()
    codes = [consume() for _ in range(3)]
    table = {row["id"] for row in c.rows("parcels")}
    expect(copy == table or any(codes), f"a copy that was begun after finish-upgrade has the keys {sorted(copy)}, and the table {sorted(table)}")


main(case)
