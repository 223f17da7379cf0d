"""A table is published from the command line, and the catalog is lost. After the restore the rule and the snapshots must be there, and go on."""
import json
import time
from typing import Any

from _durability_parts import get, lose_catalog, must, start, stop, tool, write
from _mixed_clients import stamp
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="250ms")
    c.create("t")
    for rule in {"every": "400ms", "keep": "1h"}, {"every": "1s"}, {"every": "1s", "keep": "-1h"}, {"every": "1s", "keep": "1h", "kept": "1h"}, "1s":
        expect(c.call("PATCH", "/v1/tables/t", {"publish": rule}).status == 400, f"{rule} is taken")
    assert not (done := c.cli("publish", "t", "--every", "500ms", "--keep", "7d")).returncode, done.stderr
    rule = c.call("GET", "/v1/tables/t").json()["publish"]

    def published(rows: int) -> list[Any]:
        def shown() -> bool:
            reply = c.call("GET", "/iceberg/published/v1/namespaces/default/tables/t")
            return reply.status == 200 and any(s["summary"]["total-records"] == str(rows) for s in reply.json()["metadata"]["snapshots"])
        expect(wait_until(shown, 60), f"{rows} rows are not published: {c.log('node-1')[-500:]}")
        folder = rule["location"].split("/", 3)[3] + "/metadata/"
        return json.loads(get(c, f"{folder}v{int(get(c, folder + 'version-hint.text'))}.metadata.json"))["snapshots"]

    write(c, "t", 1)
    before = published(1)
    stop(c)
    failed_at = stamp(time.time())
    lose_catalog(c)
    must(tool(c, "restore", "--failed-at", failed_at))
    start(c)
    write(c, "t", 2)
    expect(c.call("GET", "/v1/tables/t").json().get("publish") == rule, "the rule is lost")
    expect(published(2)[:len(before)] == before, "the snapshots are lost")
    assert not (done := c.cli("publish", "t", "--off")).returncode, done.stderr
    expect(c.call("GET", "/iceberg/published/v1/namespaces/default/tables/t").status == 404, "it is still published")


main(case)
